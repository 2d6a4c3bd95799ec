//! The audit log.

use std::time::Duration;

use piecelog_admin::{collect_audit_records, release_pins, revoke_token};
use piecelog_client::{Client, ClientOptions, NewTag};
use piecelog_proto::Role;
use piecelog_proto::log::VersionSelector;
use piecelog_proto::path::StorePath;
use tokio::time::sleep;

use crate::fixture::run_cluster;
use crate::restricted_tokens::create_restricted_access;
use crate::security::create_access;

async fn list_records(client: &Client, path: Option<&str>, since_unix_ms: u64) -> Vec<String> {
    let path = path.map(|path| StorePath::parse(path).unwrap());
    let report = collect_audit_records(client, path.as_ref(), since_unix_ms).await.unwrap();
    Vec::from_iter(report.records.into_iter().map(|record| {
        let [path, target] = [record.path, record.target].map(Option::unwrap_or_default);
        let denial = if record.is_denied { "denied" } else { "" };
        let fields = [
            &*record.token,
            &record.machine,
            denial,
            &record.action,
            &path,
            &target,
            &record.detail,
        ];
        Vec::from_iter(fields.into_iter().filter(|field| !field.is_empty())).join(" ")
    }))
}

fn build_tag(name: &str) -> NewTag {
    NewTag { name: name.into(), ..Default::default() }
}

#[test]
fn each_change_leaves_one_durable_record_also_through_a_relay() {
    for min_relay_node_count in [1, usize::MAX] {
        run_cluster(6, async |cluster, admin| {
            let access = create_access(cluster, admin, "job", Role::Writer, None).await.unwrap();
            let host_name = "node\n7".into();
            let options = ClientOptions { host_name, min_relay_node_count, ..Default::default() };
            let client =
                Client::connect(cluster.environment.clone(), access, options).await.unwrap();
            let file = client.create("/run/a", false).await.unwrap();
            file.write(0, "data".into()).await.unwrap();
            client.create("/run/b", false).await.unwrap();
            client.add_tag("/run/a", build_tag("final")).await.unwrap();
            file.restore(VersionSelector::Tag("final".into()), true).await.unwrap();
            file.remove_tag("absent").await.unwrap_err();
            client.remove("/run").await.unwrap_err();
            client.rename("/run/a", "/run/b", true).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            file.remove_tag("final").await.unwrap();
            let _snapshot = file.pin(VersionSelector::Latest).await.unwrap();
            release_pins(admin, None, file.key().id, None).await.unwrap();
            client.remove("/run/b").await.unwrap();
            sleep(Duration::from_secs(1)).await;
            let revocation_unix_ms = cluster.environment.get_unix_ms();
            revoke_token(admin, "job".into()).await.unwrap();

            (0..6).for_each(|index| cluster.cut_power(index));
            cluster.start_nodes(0..6).await;
            cluster.wait_until_ready().await;
            let expected = [
                "admin token create job --role writer",
                "job node7 tag add /run/a final: version 1",
                "job node7 restore /run/a @final --fence: new version 2",
                "job node7 replace /run/b",
                "job node7 mv /run/a /run/b",
                "job node7 tag rm /run/b final: version 1",
                "admin pin release /run/b 1 pins",
                "job node7 rm /run/b",
                "admin token revoke job",
            ];
            assert_eq!(list_records(admin, None, 0).await, expected);
            assert_eq!(list_records(admin, Some("/run"), 0).await, expected[1..8]);
            assert_eq!(list_records(admin, Some("/run/b"), 0).await, expected[3..8]);
            assert_eq!(list_records(admin, None, revocation_unix_ms).await, expected[8..]);
        });
    }
}

#[test]
fn a_denied_removal_is_recorded_and_only_an_admin_reads_records() {
    run_cluster(3, async |cluster, admin| {
        let access = create_restricted_access(cluster, admin, &["/work"], None).await;
        let client = cluster.connect_with(access).await.unwrap();
        client.remove("/sentinel").await.unwrap_err();
        let records = list_records(admin, Some("/sentinel"), 0).await;
        assert!(
            matches!(&records[..], [text] if text.ends_with(" denied rm /sentinel")),
            "{records:?}"
        );
        collect_audit_records(&client, None, 0).await.unwrap_err();
    });
}

#[test]
fn the_trash_quotas_and_the_removal_of_a_tree_leave_one_record_each() {
    run_cluster(3, async |_, admin| {
        for path in ["/run/a", "/run/b"] {
            admin.create(path, false).await.unwrap();
        }
        let policy = piecelog_client::TrashPolicy { all_files: true, ..Default::default() };
        admin.set_trash_policy("/run", Some(policy)).await.unwrap();
        admin.set_quota("/run", Default::default()).await.unwrap();
        admin.remove_tree("/run").await.unwrap();
        admin.restore_from_trash("/run/a", None, None).await.unwrap();
        admin.empty_trash("/run").await.unwrap();
        let records = list_records(admin, Some("/run"), 0).await;
        let expected = [
            "trash policy /run",
            "quota set /run",
            "rm -r /run",
            "trash restore /run/a",
            "trash empty /run",
        ];
        assert_eq!(records.len(), expected.len(), "{records:?}");
        assert!(
            records.iter().zip(expected).all(|(record, text)| record.contains(text)),
            "{records:?}"
        );
    });
}
