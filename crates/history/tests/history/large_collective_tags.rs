//! A collective tag of many ranks ends at once, but its results are stored in short steps.

use std::time::Duration;

use piecelog_history::{Command, Output};
use piecelog_proto::log::RequestHeader;
use piecelog_proto::publication::{JoinCollectiveTag, NewTag};
use piecelog_proto::{ErrorKind, LeaseId, Sequence, Version};

use crate::harness::*;

const RANK_COUNT: u32 = 20_000;
const LAST_RANK: u32 = RANK_COUNT - 1;
const LEASE_COUNT: u32 = 5000;

fn get_key(rank: u32) -> PieceKey {
    (LeaseId((1 + rank % LEASE_COUNT).into()), Sequence((rank / LEASE_COUNT).into()))
}

fn create_join(rank: u32, name: &str) -> JoinCollectiveTag {
    let (lease, sequence) = get_key(rank);
    JoinCollectiveTag {
        header: RequestHeader { lease: lease.into(), sequence, settled: Default::default() },
        file: FILE,
        fence_count: 0,
        tag: NewTag { name: name.into(), ..NewTag::default() },
        rank,
        rank_count: RANK_COUNT,
        timeout: Duration::from_secs(60),
        poll_timeout: Duration::ZERO,
    }
}

/// Begins `command` while only the last rank is missing. Checks that all other ranks have their
/// final responses before, between and after its steps, and returns them.
fn end_attempt(command: Command) -> (Harness, Vec<Response>) {
    let mut harness = Harness::default();
    (1..LEASE_COUNT).for_each(|_| _ = harness.open_lease());
    let mut other = create_join(0, "other");
    other.header.sequence = Sequence(100);
    for join in (0..LAST_RANK).map(|rank| create_join(rank, "step")).chain([other]) {
        assert_eq!(harness.apply(Command::JoinCollectiveTag(join)), Ok(Output::Pending));
    }
    harness.state.begin_command(command).unwrap();
    let list_responses = |harness: &Harness| {
        let keys = (0..LAST_RANK).map(get_key);
        Vec::from_iter(
            keys.map(|(id, sequence)| harness.state.find_response(id, sequence).unwrap()),
        )
    };
    let (responses, mut step_count) = (list_responses(&harness), 0);
    while harness.state.continue_command() {
        assert!(list_responses(&harness) == responses, "after step {step_count}");
        step_count += 1;
    }
    assert!(step_count >= RANK_COUNT / 1024, "step_count {step_count}");
    assert_eq!(harness.state.find_response(LeaseId(1), Sequence(100)), Some(Ok(Output::Pending)));
    harness.state.validate_snapshot().unwrap();
    (harness, responses)
}

#[test]
fn the_last_rank_ends_the_attempt_for_all() {
    let (_, responses) = end_attempt(Command::JoinCollectiveTag(create_join(LAST_RANK, "step")));
    assert!(responses.iter().all(|response| *response == Ok(Output::Tagged(Version(0)))));
}

#[test]
fn a_lease_that_ends_after_the_attempt_in_one_command_keeps_its_results() {
    let leases = [2, 3].map(|id| LeaseId(id).into()).to_vec();
    let (_, responses) = end_attempt(Command::EndLeases { leases });
    for (rank, response) in (0..).zip(responses) {
        match get_key(rank).0 {
            LeaseId(2) => assert_eq!(response, Err(piecelog_proto::RpcError::LeaseEnded)),
            _ => assert_eq!(get_error_kind(response), ErrorKind::Unavailable),
        }
    }
}

#[test]
fn a_rank_that_withdraws_and_joins_in_one_command_waits_for_the_next_attempt() {
    let mut join = create_join(1, "step");
    join.header.sequence = Sequence(100);
    join.header.settled.push(Sequence(0)..Sequence(1));
    let (harness, mut responses) = end_attempt(Command::JoinCollectiveTag(join));
    assert_eq!(harness.state.find_response(LeaseId(2), Sequence(100)), Some(Ok(Output::Pending)));
    assert_eq!(responses.remove(1), Err(piecelog_proto::RpcError::ResultExpired));
    assert!(
        responses.into_iter().all(|response| get_error_kind(response) == ErrorKind::Unavailable)
    );
}
