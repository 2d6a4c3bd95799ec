//! Files that are shortened, restored, deleted or corrupted one by one.

use std::path::Path;
use std::time::Duration;

use piecelog_runtime::{FileSystem, OpenMode};
use piecelog_sim_platform::Disk;
use tokio::time::sleep;

use crate::divergence::read_log_files;
use crate::fixture::{list_segments, run_cluster};
use crate::node::FOUNDERS;

const SENTINEL_PATH: &str = "/raft/wal/sentinel";

pub async fn read_file(disk: &Disk, path: &Path) -> bytes::Bytes {
    let file = disk.open_file(path, OpenMode::Existing).await.unwrap();
    file.read_at(0, file.get_metadata().await.unwrap().length as usize).await.unwrap()
}

pub async fn write_file(disk: &Disk, path: &Path, content: bytes::Bytes) {
    let file = disk.open_file(path, OpenMode::Create).await.unwrap();
    file.set_length(0).await.unwrap();
    file.write_and_sync_at(0, vec![content]).await.unwrap();
}

/// Commits a number only on nodes 1 and 2, which stop after `stop_delay`. Then `damage_log` gets
/// the disk of node 2, its current segment and the earlier content of that.
fn check_wait_after_damage(
    stop_delay: Duration,
    damage_log: impl AsyncFnOnce(&Disk, &Path, bytes::Bytes),
) {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..5).await;
        // The restart begins a new segment.
        cluster.start_nodes(&[2]).await;
        sleep(Duration::from_secs(3)).await;
        let disk = cluster.get_disk(2).clone();
        let segment = list_segments(&disk).into_iter().nth_back(1).unwrap();
        let backup = read_file(&disk, &segment).await;
        cluster.cut_power(&[3]);
        cluster.append_numbers(5..6).await;
        sleep(stop_delay).await;
        cluster.cut_power(&[1, 2]);
        damage_log(&disk, &segment, backup).await;

        for _ in 0..2 {
            cluster.start_nodes(&[2, 3]).await;
            sleep(Duration::from_secs(10)).await;
            assert_eq!(cluster.find_leader(), None, "a leader lacks an acknowledged command");
        }
        cluster.start_nodes(&[1]).await;
        cluster.wait_for_numbers(&FOUNDERS, 6).await;
    });
}

#[test]
fn a_deleted_last_segment_is_detected() {
    check_wait_after_damage(Duration::ZERO, async |disk, segment, _| {
        disk.remove_file(segment).await.unwrap();
    });
}

#[test]
fn a_truncated_last_segment_is_detected() {
    check_wait_after_damage(Duration::ZERO, async |disk, segment, backup| {
        let length = backup.iter().rposition(|&byte| byte != 0).unwrap().next_multiple_of(4096);
        write_file(disk, segment, backup.slice(..length)).await;
    });
}

#[test]
fn a_restored_log_directory_is_detected() {
    check_wait_after_damage(Duration::ZERO, async |disk, segment, backup| {
        write_file(disk, segment, backup).await;
        for (path, _) in disk.list_files().iter().filter(|(path, _)| path.starts_with("/raft/wal"))
        {
            write_file(disk, path, read_file(disk, path).await).await;
        }
    });
}

#[test]
fn a_restored_last_segment_is_detected() {
    check_wait_after_damage(Duration::from_millis(200), write_file);
}

/// Like `rsync`, the restore replaces only the files that differ from the backup.
#[test]
fn an_incremental_restore_is_detected() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..5).await;
        sleep(Duration::from_secs(3)).await;
        cluster.cut_power(&[3]);
        let disk = cluster.get_disk(2).clone();
        let backup = read_log_files(&disk).await;
        cluster.append_numbers(5..6).await;
        cluster.cut_power(&[1, 2]);
        for (content, path) in backup {
            if read_file(&disk, &path).await != content {
                disk.remove_file(&path).await.unwrap();
                write_file(&disk, &path, content).await;
            }
        }
        cluster.start_nodes(&[2, 3]).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.find_leader(), None, "a leader lacks an acknowledged command");
        cluster.start_nodes(&[1]).await;
        cluster.wait_for_numbers(&FOUNDERS, 6).await;
    });
}

/// Applies `damage_disk` to each running node in turn, and then restarts all of them.
fn check_repair_while_running(repair_timeout: Duration, damage_disk: impl AsyncFn(&Disk)) {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..20).await;
        cluster.wait_for_numbers(&FOUNDERS, 20).await;
        for id in FOUNDERS {
            damage_disk(cluster.get_disk(id)).await;
            cluster.append_numbers(19 + id..20 + id).await;
            sleep(repair_timeout).await;
        }
        cluster.cut_power(&FOUNDERS);
        cluster.start_nodes(&[2, 3]).await;
        cluster.append_numbers(23..24).await;
        cluster.wait_for_numbers(&[2, 3], 24).await;
    });
}

#[test]
fn a_running_node_replaces_corrupt_files() {
    let repair_timeout = Duration::from_mins(6);
    check_repair_while_running(repair_timeout, async |disk| {
        disk.flip_durable_bit(&list_segments(disk)[0], 12 * 4096 + 41);
    });
    check_repair_while_running(repair_timeout, async |disk| {
        disk.flip_durable_bit(Path::new("/raft/snapshots/1.snapshot"), 10);
    });
}

#[test]
fn a_running_node_replaces_deleted_files() {
    check_repair_while_running(Duration::from_secs(10), async |disk| {
        for (path, _) in disk.list_files().iter().filter(|(path, _)| path.extension().is_some()) {
            disk.remove_file(path).await.unwrap();
            disk.sync_directory(path.parent().unwrap()).await.unwrap();
        }
    });
}

#[test]
fn a_running_node_replaces_its_deleted_snapshot_directory() {
    check_repair_while_running(Duration::from_secs(10), async |disk| {
        disk.remove_directory("/raft/snapshots".as_ref()).await.unwrap();
    });
}

/// Changes the ctime of the sentinel, but neither its inode nor its content, as `chmod` does.
async fn touch_sentinel(disk: &Disk) {
    let file = disk.open_file(Path::new(SENTINEL_PATH), OpenMode::Existing).await.unwrap();
    file.set_length(0).await.unwrap();
    file.sync().await.unwrap();
}

#[test]
fn a_running_node_accepts_a_new_change_time_of_its_sentinel() {
    check_repair_while_running(Duration::from_secs(5), touch_sentinel);
}

#[test]
fn a_running_node_replaces_its_deleted_sentinel() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..5).await;
        let (disk, path) = (cluster.get_disk(2), Path::new(SENTINEL_PATH));
        disk.remove_file(path).await.unwrap();
        disk.sync_directory(path.parent().unwrap()).await.unwrap();
        sleep(Duration::from_mins(6)).await;
        cluster.cut_power(&FOUNDERS);
        cluster.start_nodes(&[2, 3]).await;
        sleep(Duration::from_secs(10)).await;
        assert!(cluster.find_leader().is_some(), "no leader after the deletion of a sentinel");
    });
}

#[test]
fn a_restore_in_place_under_a_paused_node_loses_no_command() {
    for running_ms in [0, 50, 1000, 2100, 2300, 4100, 10_000] {
        run_cluster(0, async |cluster| {
            cluster.append_numbers(0..5).await;
            sleep(Duration::from_secs(3)).await;
            let (disk, mut backup) = (cluster.get_disk(2).clone(), Vec::new());
            for (path, _) in disk.list_files() {
                if path.starts_with("/raft/wal") {
                    backup.push((read_file(&disk, &path).await, path));
                }
            }
            cluster.cut_power(&[3]);
            cluster.append_numbers(5..6).await;
            cluster.machines[&2].pause_process();
            cluster.cut_power(&[1]);
            for (content, path) in backup {
                write_file(&disk, &path, content).await;
            }
            cluster.machines[&2].resume_process();
            sleep(Duration::from_millis(running_ms)).await;
            cluster.cut_power(&[2]);
            cluster.start_nodes(&[2, 3]).await;
            sleep(Duration::from_secs(10)).await;
            cluster.start_nodes(&[1]).await;
            cluster.append_numbers(6..7).await;
            cluster.wait_for_numbers(&FOUNDERS, 7).await;
        });
    }
}

#[test]
fn an_idle_node_accepts_new_change_times_of_its_generation_files() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..5).await;
        sleep(Duration::from_secs(10)).await;
        let disk = cluster.get_disk(2);
        for (path, _) in disk.list_files() {
            if path.to_string_lossy().contains("generation") {
                write_file(disk, &path, read_file(disk, &path).await).await;
            }
        }
        sleep(Duration::from_secs(20)).await;
        cluster.cut_power(&FOUNDERS);
        cluster.start_nodes(&[2, 3]).await;
        sleep(Duration::from_secs(10)).await;
        assert!(cluster.find_leader().is_some(), "no leader after a change of ctimes");
    });
}

#[test]
fn a_member_without_a_snapshot_rejoins_beside_a_restored_one() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..5).await;
        sleep(Duration::from_secs(3)).await;
        cluster.cut_power(&FOUNDERS);
        cluster.get_disk(1).remove_file("/raft/snapshots/1.snapshot".as_ref()).await.unwrap();
        cluster.get_disk(2).restore_files(cluster.get_disk(2).copy_files());
        cluster.start_nodes(&FOUNDERS).await;
        sleep(Duration::from_secs(10)).await;
        assert!(cluster.find_leader().is_some(), "no leader after the deletion of a snapshot");
    });
}
