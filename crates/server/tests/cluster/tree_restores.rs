//! A tree restore after a failed job, whose ranks and writers may have survived.

use std::time::Duration;

use futures::future::join_all;
use piecelog_client::Client;
use piecelog_proto::namespace::{Location, NamespaceChange};
use piecelog_proto::path::format_temporary_name;
use piecelog_proto::{ErrorKind, Result, Version};
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::run_cluster;
use crate::log_service::create_tag;
use crate::namespace::fail_root_leaders;
use crate::restricted_tokens::connect_restricted;

async fn report_rank(client: &Client, path: &str, rank: u32) -> Result<Version> {
    client.add_collective_directory_tag(path, create_tag("step-2"), rank, 2, None).await
}

#[test]
fn a_fencing_restore_fails_the_ranks_of_its_directories_only() {
    run_cluster(3, async |cluster, client| {
        for path in ["/run/tiles/0", "/other/0"] {
            client.create(path, false).await.unwrap();
        }
        client.add_directory_tag("/run", create_tag("step-1")).await.unwrap();
        client.add_directory_tag("/", create_tag("all")).await.unwrap();
        let job = connect_restricted(cluster, client, &["/run"], None).await;
        let restore = async {
            sleep(Duration::from_secs(1)).await;
            job.restore_tree("/run@step-1", true).await.unwrap();
            report_rank(client, "/other", 1).await.unwrap();
        };
        let ranks = ["/run", "/run/tiles", "/other"].map(|path| report_rank(client, path, 0));
        let (results, ()) = tokio::join!(join_all(ranks), restore);
        let kinds = results.into_iter().map(|result| Some(result.err()?.kind));
        assert_eq!(Vec::from_iter(kinds), [Some(ErrorKind::Fenced), Some(ErrorKind::Fenced), None]);
        let versions = join_all([1, 0].map(|rank| report_rank(client, "/run", rank))).await;
        assert_eq!(versions[0].as_ref().unwrap(), versions[1].as_ref().unwrap());
    });
}

#[test]
fn an_abandoned_rank_fails_its_attempt_before_the_lease_timeout() {
    run_cluster(3, async |_, client| {
        client.create_directory("/run", false).await.unwrap();
        let report_rank =
            |rank| client.add_collective_directory_tag("/run", create_tag("step"), rank, 3, None);
        let start_time = Instant::now();
        let (result, _) =
            tokio::join!(report_rank(0), timeout(Duration::from_secs(1), report_rank(1)));
        assert_eq!(result.unwrap_err().kind, ErrorKind::Unavailable);
        assert!(start_time.elapsed() < Duration::from_secs(2));
    });
}

#[test]
fn a_restore_removes_the_files_of_unfinished_writers() {
    run_cluster(3, async |_, client| {
        client.create("/run/grid", false).await.unwrap();
        client.add_directory_tag("/run", create_tag("step-1")).await.unwrap();
        let mut files = Vec::new();
        for path in [
            format!("/run/{}", format_temporary_name(1)),
            format!("/run/step-2/{}", format_temporary_name(2)),
            "/run/copy/.piecelog-sync-0123456789abcdef".into(),
        ] {
            files.push(client.create(&path, false).await.unwrap());
        }
        assert_eq!(client.diff_tree("/run@step-1", None).await.unwrap().len(), 2);
        client.restore_tree("/run@step-1", true).await.unwrap();
        for file in files {
            assert_eq!(file.append("late".into()).await.unwrap_err().kind, ErrorKind::NotFound);
        }
        assert_eq!(client.list("/run").await.unwrap().len(), 1);
    });
}

#[test]
fn a_refused_clone_keeps_its_error_while_leaders_fail() {
    run_cluster(3, async |cluster, client| {
        let source = client.create("/source", false).await.unwrap().key();
        let run_worker = async |worker: u32| {
            for _ in 0..100 {
                let target = Location::parse(&format!("/{worker}")).unwrap();
                let change = NamespaceChange::CloneFile { source, version: Version(9), target };
                let error = client.change_namespace(change).await.unwrap_err();
                assert_eq!(error.kind, ErrorKind::VersionNotFound, "{error}");
            }
        };
        tokio::join!(join_all((0..20).map(run_worker)), fail_root_leaders(cluster, client));
    });
}
