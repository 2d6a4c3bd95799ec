//! The checker's distinction between reads that a fault delays and reads of lost data.

use std::time::Duration;

use piecelog_check::{
    CheckOptions, Promise, Recorder, WorkloadOptions, check_history, repeat_failed_reads,
    run_client,
};
use piecelog_proto::cluster::NodeRoles;
use tokio::time::Instant;

use crate::fixture::{create_spec, run_unstarted};

const STORAGE_INDEXES: [usize; 3] = [3, 4, 5];
const REPEATED_READ_TIMEOUT: Duration = Duration::from_secs(90);

/// Records reads that fail while all storage nodes are down, and returns the violated promises.
/// The history has no final read-back, as if later writes had replaced the data.
fn check_outage(is_data_lost: bool) -> Vec<Promise> {
    let (mut spec, mut promises) = (create_spec(6), Vec::new());
    for (index, node) in spec.nodes.iter_mut().enumerate() {
        let storage = STORAGE_INDEXES.contains(&index);
        node.roles = NodeRoles { log: !storage, storage };
    }
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..6).await;
        cluster.wait_until_ready().await;
        let (client, recorder) = (cluster.connect_client().await, Recorder::new(Instant::now()));
        let duration = Duration::from_secs(2);
        let options = WorkloadOptions { duration, concurrency: 32, ..Default::default() };
        let workload = Box::pin(async {
            run_client(&cluster.environment, &client, &recorder, &options).await;
            for index in STORAGE_INDEXES {
                if is_data_lost { cluster.wipe_node(index) } else { cluster.cut_power(index) }
            }
            run_client(&cluster.environment, &client, &recorder, &options).await;
            cluster.start_nodes(STORAGE_INDEXES).await;
            Ok::<_, ()>(())
        });
        repeat_failed_reads(&client, &recorder, REPEATED_READ_TIMEOUT, workload).await.unwrap();
        let report = check_history(&recorder.take_history(), &CheckOptions::default());
        assert!(report.outcome_counts["read"].contains_key("Unavailable"), "{report}");
        promises.extend(report.violations.iter().map(|violation| violation.promise));
    });
    promises.dedup();
    promises
}

#[test]
fn a_read_that_an_outage_fails_is_no_violation() {
    assert_eq!(check_outage(false), []);
}

#[test]
fn a_failed_read_of_lost_data_violates_p1() {
    assert_eq!(check_outage(true), [Promise::P1]);
}
