//! The verification of the Raft files that `fsck` requests.

use std::time::Duration;

use piecelog_admin::verify_raft_files;
use tokio::time::sleep;

use crate::fixture::run_cluster;

#[test]
fn fsck_reports_damaged_raft_files_until_they_are_replaced() {
    run_cluster(3, async |cluster, client| {
        let (disk, name) = (cluster.machines[1].disk(), &cluster.configs.nodes[1].name);
        for (suffix, offset) in [(".segment", 2 * 4096 + 41), (".snapshot", 10)] {
            let mut paths =
                disk.list_files().into_iter().map(|(path, _)| path.display().to_string());
            let path =
                paths.find(|path| path.contains("/raft/") && path.ends_with(suffix)).unwrap();
            disk.flip_durable_bit(path.as_ref(), offset);
            let report = verify_raft_files(client).await;
            assert_eq!(report.damaged_paths, [(name.clone(), vec![path])].into());
            sleep(Duration::from_secs(1)).await;
            assert_eq!(verify_raft_files(client).await.to_string(), "");
        }
    });
}
