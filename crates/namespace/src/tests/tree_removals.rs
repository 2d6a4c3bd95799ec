//! The work of each step of the removal of a tree is bounded.

use super::*;

#[test]
fn a_step_removes_fewer_entries_the_deeper_they_are() {
    for (depth, expected_count) in [(1500, 3), (4, 256)] {
        let mut fixture = Fixture::new();
        let parent = "/d".repeat(depth);
        (0..300).for_each(|index| _ = fixture.create_file(&format!("{parent}/{index}")));
        let request =
            fixture.create_request(NamespaceChange::RemoveTree { location: parse_path("/d") });
        assert_eq!(fixture.send_request(&request), Ok(ChangeProgress::RemovingTree));
        let mut step_lengths = Vec::new();
        while fixture.get_kind("/d").is_ok() {
            fixture.apply_command(NamespaceCommand::ContinueTreeRemoval {
                request_id: request.request_id,
                recorded_revisions: fixture.record_renames(),
                unix_ms: 1,
            });
            let removal = fixture.namespace.tree_removals.get(&request.request_id);
            step_lengths.extend(removal.map(|removal| removal.pending_inodes.len()));
        }
        assert_eq!(step_lengths.iter().sum::<usize>(), 300 + depth - 1);
        assert_eq!(step_lengths[0], expected_count);
    }
}
