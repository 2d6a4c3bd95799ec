//! The state machine of one attempt to store a piece. It performs no I/O.
//!
//! An attempt covers the members of one group under one epoch, and acknowledgements count only
//! within it (I8). It succeeds at a [quorum](QuorumRule) (I1), which must include any required members.
//!
//! The request for a silent member is *deferred* if the others form a quorum: it is sent only if
//! another member fails or is slow, and otherwise left to repair. All clients' requests would else
//! arrive at once when the member returns, whereas repair has a rate limit.
//!
//! An overloaded member's refusal does not end the attempt. Only that request is sent again, because
//! a new attempt would send every member its bytes again.

use piecelog_proto::cluster::{MemberSet, QuorumRule, StorageGroup};
use piecelog_proto::{Epoch, NodeId, RpcError};
use smallvec::SmallVec;

use crate::peers::Health;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SlotState {
    /// The member's mirror does not count, so it gets the piece by repair.
    Excluded,
    Deferred,
    /// The driver has yet to send the request.
    Due,
    Sent,
    /// The member has answered `Overloaded`.
    Refused,
    Durable,
    Failed,
}

impl SlotState {
    fn is_pending(self) -> bool {
        matches!(self, Self::Due | Self::Sent | Self::Refused)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Progress {
    /// Too many members have failed for a quorum.
    Failed,
    Pending,
    /// The piece is durable on a quorum, and a request is still unanswered.
    Quorum,
    /// The piece is durable on a quorum, and no request is unanswered.
    Complete,
}

pub(super) struct Attempt {
    pub(super) rule: QuorumRule,
    pub(super) epoch: Epoch,
    required_members: MemberSet,
    slots: SmallVec<[(NodeId, SlotState); 6]>,
}

impl Attempt {
    pub(super) fn new(group: &StorageGroup, get_health: impl Fn(NodeId) -> Health) -> Self {
        let rule = group.current.get_quorum_rule();
        let slots =
            group.current.members.iter().enumerate().map(|(index, &node)| match get_health(node) {
                _ if !rule.get_counted_members().contains(index) => (node, SlotState::Excluded),
                Health::Silent => (node, SlotState::Deferred),
                _ => (node, SlotState::Due),
            });
        let (epoch, required_members) = (group.current.epoch, MemberSet::default());
        let mut attempt = Self { rule, epoch, required_members, slots: slots.collect() };
        attempt.require_members(required_members);
        attempt
    }

    /// Must precede the first request.
    pub(super) fn require_members(&mut self, members: MemberSet) {
        self.required_members = members;
        if !self.is_quorum(self.select_slots(SlotState::Due)) {
            self.resume_deferred_requests();
        }
    }

    fn is_quorum(&self, members: MemberSet) -> bool {
        (self.required_members & !members).is_empty() && self.rule.is_quorum(members)
    }

    /// Returns the slot of a request that must be sent now.
    pub(super) fn take_due_request(&mut self) -> Option<usize> {
        let slot = self.slots.iter().position(|&(_, state)| state == SlotState::Due)?;
        self.slots[slot].1 = SlotState::Sent;
        Some(slot)
    }

    pub(super) fn get_node(&self, slot: usize) -> NodeId {
        self.slots[slot].0
    }

    /// Records the response to the request that was sent to `slot` under `epoch`.
    pub(super) fn record_response(&mut self, slot: usize, epoch: Epoch, error: Option<&RpcError>) {
        assert_eq!(epoch, self.epoch, "I8: all acknowledgements of an upload must have one epoch");
        assert_eq!(self.slots[slot].1, SlotState::Sent, "slot {slot} has an open request");
        match error {
            None => self.slots[slot].1 = SlotState::Durable,
            // The other members are about to seal the epoch too.
            Some(RpcError::StaleMap) => self.fail_open_requests(),
            Some(error) => {
                let is_refused = *error == RpcError::Overloaded;
                self.slots[slot].1 =
                    if is_refused { SlotState::Refused } else { SlotState::Failed };
                self.resume_deferred_requests();
            }
        }
    }

    /// Ends the attempt with the acknowledgements that it has. No request remains to be sent.
    pub(super) fn fail_open_requests(&mut self) {
        for state in [SlotState::Deferred, SlotState::Due, SlotState::Sent, SlotState::Refused] {
            self.change_states(state, SlotState::Failed);
        }
    }

    pub(super) fn resume_deferred_requests(&mut self) {
        self.change_states(SlotState::Deferred, SlotState::Due);
    }

    /// Failed members are asked again too, because they may recover before the overloaded ones.
    pub(super) fn repeat_refused_requests(&mut self) {
        self.change_states(SlotState::Refused, SlotState::Due);
        self.change_states(SlotState::Failed, SlotState::Due);
    }

    pub(super) fn get_progress(&self) -> Progress {
        let (durable, pending) = (self.get_durable_slots(), self.select_pending_slots(|_| true));
        match self.is_quorum(durable) {
            true if pending == self.select_slots(SlotState::Refused) => Progress::Complete,
            true => Progress::Quorum,
            false if self.is_quorum(durable | pending) => Progress::Pending,
            false => Progress::Failed,
        }
    }

    /// Returns whether a quorum needs a pending node that satisfies `predicate`.
    pub(super) fn depends_on(&self, predicate: impl Fn(NodeId) -> bool) -> bool {
        let others = self.select_pending_slots(|node| !predicate(node));
        !self.is_quorum(self.get_durable_slots() | others)
    }

    /// Returns a member that has stored its part, if the attempt waits only for the other mirror.
    pub(super) fn find_member_of_complete_mirror(&self) -> Option<NodeId> {
        let durable = self.get_durable_slots();
        let is_waiting = self.rule.scheme.is_mirrored
            && self.rule.excluded_mirror.is_none()
            && self.rule.can_decode(durable);
        let mirrors = self.slots.chunks(self.rule.scheme.slot_count()).filter(|_| is_waiting);
        let list_durable = |slots: &'_ [(NodeId, SlotState)]| {
            Vec::from_iter(
                slots.iter().filter(|slot| slot.1 == SlotState::Durable).map(|slot| slot.0),
            )
        };
        mirrors.map(list_durable).max_by_key(Vec::len)?.pop()
    }

    /// Returns the members that have not answered, or have answered `Overloaded`.
    pub(super) fn list_pending_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.slots.iter().filter(|slot| slot.1.is_pending()).map(|slot| slot.0)
    }

    pub(super) fn get_durable_slots(&self) -> MemberSet {
        self.select_slots(SlotState::Durable)
    }

    fn select_slots(&self, state: SlotState) -> MemberSet {
        MemberSet::from_flags(self.slots.iter().map(|slot| slot.1 == state))
    }

    fn select_pending_slots(&self, predicate: impl Fn(NodeId) -> bool) -> MemberSet {
        MemberSet::from_flags(
            self.slots.iter().map(|&(node, state)| state.is_pending() && predicate(node)),
        )
    }

    fn change_states(&mut self, old_state: SlotState, new_state: SlotState) {
        self.slots
            .iter_mut()
            .filter(|slot| slot.1 == old_state)
            .for_each(|slot| slot.1 = new_state);
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use piecelog_proto::StorageGroupId;
    use piecelog_proto::cluster::RedundancyScheme;

    use super::Progress::{Complete, Failed, Pending, Quorum};
    use super::*;
    use crate::placement::tests::{CODED_GROUP, REPLICATED_GROUP, create_map};

    const ERROR: Option<&RpcError> = Some(&RpcError::Refused(String::new()));

    fn create_attempt(group: StorageGroupId, silent_count: u64) -> Attempt {
        let get_health =
            |node: NodeId| if node.0 < silent_count { Health::Silent } else { Health::Healthy };
        Attempt::new(&create_map(6).storage_groups[&group], get_health)
    }

    fn take_due_slots(attempt: &mut Attempt) -> Vec<usize> {
        iter::from_fn(|| attempt.take_due_request()).collect()
    }

    fn record_responses(group: StorageGroupId, errors: &[Option<&RpcError>]) -> Progress {
        let mut attempt = create_attempt(group, 0);
        for (slot, &error) in take_due_slots(&mut attempt).into_iter().zip(errors) {
            attempt.record_response(slot, attempt.epoch, error);
        }
        attempt.get_progress()
    }

    #[test]
    fn a_quorum_is_two_copies_or_five_shards() {
        assert_eq!(record_responses(REPLICATED_GROUP, &[None, ERROR]), Pending);
        assert_eq!(record_responses(REPLICATED_GROUP, &[None; 2]), Quorum);
        assert_eq!(record_responses(REPLICATED_GROUP, &[None, ERROR, None]), Complete);
        assert_eq!(record_responses(CODED_GROUP, &[None; 4]), Pending);
        assert_eq!(record_responses(CODED_GROUP, &[None; 5]), Quorum);
        assert_eq!(record_responses(CODED_GROUP, &[None; 6]), Complete);
    }

    #[test]
    fn a_required_member_gets_its_request_and_must_acknowledge_it() {
        for (error, expected) in
            [(None, Complete), (Some(&RpcError::Overloaded), Pending), (ERROR, Failed)]
        {
            let mut attempt = create_attempt(REPLICATED_GROUP, 1);
            attempt.require_members(MemberSet::from_flags([true; 3]));
            assert_eq!(take_due_slots(&mut attempt), [0, 1, 2]);
            (1..3).for_each(|slot| attempt.record_response(slot, attempt.epoch, None));
            assert_eq!(attempt.get_progress(), Pending);
            attempt.record_response(0, attempt.epoch, error);
            assert_eq!(attempt.get_progress(), expected);
        }
    }

    #[test]
    fn two_failures_or_a_sealed_epoch_end_an_attempt_at_once() {
        for group in [REPLICATED_GROUP, CODED_GROUP] {
            assert_eq!(record_responses(group, &[ERROR; 2]), Failed);
            assert_eq!(record_responses(group, &[None, Some(&RpcError::StaleMap)]), Failed);
        }
    }

    #[test]
    fn only_unsuccessful_requests_are_sent_again_after_a_refusal() {
        let mut attempt = create_attempt(CODED_GROUP, 0);
        for slot in take_due_slots(&mut attempt) {
            let error = [Some(&RpcError::Overloaded), None, None, ERROR, None, None][slot];
            attempt.record_response(slot, attempt.epoch, error);
        }
        assert_eq!((attempt.get_progress(), take_due_slots(&mut attempt)), (Pending, vec![]));
        attempt.repeat_refused_requests();
        assert_eq!(take_due_slots(&mut attempt), [0, 3]);
        attempt.record_response(0, attempt.epoch, Some(&RpcError::Overloaded));
        attempt.record_response(3, attempt.epoch, None);
        assert_eq!(attempt.get_progress(), Complete);
    }

    #[test]
    fn an_ended_attempt_sends_no_request_that_has_become_due() {
        let members = (0..4).map(NodeId).collect();
        let group = StorageGroup::new(RedundancyScheme::MIRRORED_REPLICATED, Epoch(1), members);
        let get_health = |node| if node == NodeId(3) { Health::Silent } else { Health::Healthy };
        let mut attempt = Attempt::new(&group, get_health);
        assert_eq!(take_due_slots(&mut attempt), [0, 1, 2]);
        (0..2).for_each(|slot| attempt.record_response(slot, attempt.epoch, None));
        assert_eq!(attempt.get_progress(), Pending);
        assert_eq!(attempt.find_member_of_complete_mirror(), Some(NodeId(1)));
        attempt.resume_deferred_requests();
        attempt.fail_open_requests();
        assert_eq!((attempt.get_progress(), take_due_slots(&mut attempt)), (Failed, vec![]));
    }

    #[test]
    fn a_silent_member_gets_its_request_only_if_the_quorum_needs_it() {
        let mut attempt = create_attempt(CODED_GROUP, 1);
        assert_eq!(take_due_slots(&mut attempt), [1, 2, 3, 4, 5]);
        attempt.record_response(3, attempt.epoch, ERROR);
        assert_eq!((attempt.get_progress(), take_due_slots(&mut attempt)), (Pending, vec![0]));

        assert_eq!(take_due_slots(&mut create_attempt(CODED_GROUP, 2)).len(), 6);
    }

    #[test]
    #[should_panic = "I8: all acknowledgements"]
    fn an_acknowledgement_of_another_epoch_stops_the_process() {
        let mut attempt = create_attempt(REPLICATED_GROUP, 0);
        let slot = attempt.take_due_request().unwrap();
        attempt.record_response(slot, Epoch(attempt.epoch.0 + 1), None);
    }
}
