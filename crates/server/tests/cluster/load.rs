//! The rates by token, machine and directory.

use std::time::Duration;

use piecelog_admin::{LoadRow, collect_cluster_status, collect_load};
use piecelog_client::{Client, ClientOptions};
use piecelog_proto::Role;
use tokio::time::{interval, sleep};

use crate::fixture::run_cluster;
use crate::security::create_access;

#[test]
fn the_rates_of_a_job_with_many_files_count_once_also_through_a_relay() {
    for min_relay_node_count in [1, usize::MAX] {
        run_cluster(6, async |cluster, admin| {
            let access = create_access(cluster, admin, "job", Role::Writer, None).await.unwrap();
            let options = ClientOptions {
                host_name: "node7".into(),
                min_relay_node_count,
                ..Default::default()
            };
            let client =
                Client::connect(cluster.environment.clone(), access, options).await.unwrap();
            let mut files = Vec::new();
            for index in 0..200 {
                files.push(client.create(&format!("/run/{index}"), false).await.unwrap());
            }
            let mut ticks = interval(Duration::from_millis(50));
            for file in files.iter().cycle().take(400) {
                ticks.tick().await;
                file.write(0, vec![1; 8000].into()).await.unwrap();
                file.read(0, 5000).await.unwrap();
            }
            let load = collect_load(admin, &collect_cluster_status(admin).await).await;
            for (rows, expected_name, expected_read_bytes) in [
                (&load.tokens, "job", 100_000.0),
                (&load.machines, "node7", 100_000.0),
                (&load.directories, "/run", 0.0),
            ] {
                let LoadRow { name, per_second: rates } = &rows[0];
                let actual = [rates.writes, rates.write_bytes, rates.reads, rates.read_bytes];
                let mut pairs =
                    actual.into_iter().zip([20.0, 160_000.0, 20.0, expected_read_bytes]);
                assert!(
                    pairs.all(|(actual, expected): (f64, f64)| (actual - expected).abs()
                        <= expected / 20.0),
                    "{rows:?}"
                );
                assert_eq!(name, expected_name);
            }
            sleep(Duration::from_secs(13)).await;
            let load = collect_load(admin, &collect_cluster_status(admin).await).await;
            assert!(load.total.writes == 0.0 && load.directories.is_empty(), "{load:?}");
        });
    }
}
