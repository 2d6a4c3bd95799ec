//! Converts and replays what the root group of format 3 has written.
//!
//! `format_3_runs.bin` holds two [`Run`]s in the compact encoding. Each has 1,500 random commands of
//! every kind, at feature levels 0 to 3, which the state machine of release 97b0e16 has applied.

use piecelog_controller::example_maps::create_map;
use piecelog_proto::InodeId;
use piecelog_proto::codec::compact;

use super::*;

#[derive(Deserialize)]
struct Run {
    /// The last one has no commands.
    stages: Vec<Stage>,
    /// One line for each entry of the final state.
    entries: Vec<String>,
}

/// A snapshot, and the commands that follow it.
#[derive(Deserialize)]
struct Stage {
    chunks: Vec<Vec<u8>>,
    commands: Vec<Vec<u8>>,
}

fn restore_snapshot(chunks: impl IntoIterator<Item = impl AsRef<[u8]>>) -> RootMachine {
    let founding = FoundingRecord { map: create_map(3, 3).into(), unix_ms: 1 };
    let mut machine = RootMachine::new(&founding, &RootOptions::default());
    chunks.into_iter().for_each(|chunk| machine.restore_chunk(chunk.as_ref()).unwrap());
    assert_eq!(machine.validate_snapshot(), Ok(()));
    machine
}

/// Returns the namespace as a snapshot of the current format restores it.
fn convert_namespace(machine: &mut RootMachine) -> Namespace {
    restore_snapshot(machine.create_snapshot()).namespace
}

fn describe_entries(namespace: &Namespace) -> Vec<String> {
    let tree = &namespace.tree;
    let lines = tree.iter_inodes().filter(|record| record.inode.link_count > 0).map(|record| {
        let (inode, modified) = (record.inode, record.inode.modified);
        let path = tree.find_path(inode.id).map_or("/".into(), |path| path.to_string());
        assert_eq!(path == "/", inode.id == InodeId::ROOT);
        let owner = inode.owner.map(|owner| (owner.user_id, owner.group_id));
        format!(
            "{path} {} {:o} {} {} {owner:?} {:?}",
            inode.id, inode.mode, modified.unix_ns, modified.version, inode.changed_unix_ms
        )
    });
    let mut lines = Vec::from_iter(lines);
    lines.sort();
    lines
}

#[test]
fn a_replay_gives_the_same_namespace_as_each_later_snapshot() {
    let runs: Vec<Run> = compact::decode(include_bytes!("format_3_runs.bin")).unwrap();
    for Run { stages, mut entries } in runs {
        let mut machine = restore_snapshot(&stages[0].chunks);
        for Stage { chunks, commands } in &stages {
            let mut restored = restore_snapshot(chunks);
            assert_eq!(convert_namespace(&mut machine), convert_namespace(&mut restored));
            machine = restored;
            for command in commands {
                machine.begin_entry(command);
                let _ = machine.apply(RootMachine::take_command(&mut &command[..]).unwrap());
            }
        }
        entries.sort();
        assert_eq!(describe_entries(&machine.namespace), entries);
    }
}
