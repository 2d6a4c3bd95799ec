//! The requests between Raft hosts.
//!
//! The library's messages are converted to types of our own. That keeps its protobuf parser off the
//! network, and makes forwarded proposals and ReadIndex requests unrepresentable: a duplicate of
//! either would be unsafe.

use std::time::Duration;

use bytes::Bytes;
use piecelog_proto::codec::{self, DecodeError, compact};
use piecelog_proto::{GroupId, NodeId, Request, Role, define_methods};
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};

use crate::agreement::StateDigest;
use crate::history::History;
use crate::log::{EntryId, EntryLog, LogEntry, LogPosition, ShortEntry};
use crate::recovery::Report;
use crate::snapshot::SnapshotMetadata;

define_methods! {
    701, Node: FetchSnapshotFrame => Bytes;
    703, Node: GetNodeIdentity => (NodeId, String);
    704, Node: GetReport => Report;
}

/// A random number that identifies a replica from its opening until it stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Incarnation(pub u64);

/// A one-way message between two replicas of `group`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub group: GroupId,
    pub sender: NodeId,
    pub sender_incarnation: Incarnation,
    pub sender_uptime: Duration,
    /// Any other incarnation of the recipient discards the content.
    pub recipient_incarnation: Option<Incarnation>,
    pub content: Content,
}

/// A Raft message without a snapshot takes the short form.
impl Request for Envelope {
    const METHOD: u16 = 700;
    const NAME: &'static str = "Envelope";
    const ROLE: Role = Role::Node;
    type Response = ();

    fn encode_body(&self, buffer: &mut Vec<u8>) {
        let Self {
            group,
            sender,
            sender_incarnation,
            sender_uptime,
            recipient_incarnation,
            content:
                Content::Raft(RaftMessage {
                    type_index,
                    term,
                    log_term,
                    index,
                    entry_at_index,
                    entries,
                    commit,
                    commit_term,
                    snapshot: None,
                    reject,
                    reject_hint,
                    context,
                }),
        } = self
        else {
            return codec::encode_into(self, buffer);
        };
        let header = (group, sender, sender_incarnation, sender_uptime, recipient_incarnation);
        let numbers = (type_index, term, log_term, index, commit, commit_term, reject, reject_hint);
        let entries = Vec::from_iter(entries.iter().map(ShortEntry::from));
        compact::encode_short_form(&(header, numbers, entry_at_index, context, entries), buffer);
    }

    fn decode_body(body: &[u8]) -> Result<Self, DecodeError> {
        let [compact::SHORT_FORM_MARKER, fields @ ..] = body else { return codec::decode(body) };
        let (header, numbers, entry_at_index, context, entries): (_, _, _, _, Vec<ShortEntry<'_>>) =
            compact::decode(fields)?;
        let (group, sender, sender_incarnation, sender_uptime, recipient_incarnation) = header;
        let (type_index, term, log_term, index, commit, commit_term, reject, reject_hint) = numbers;
        let content = Content::Raft(RaftMessage {
            type_index,
            term,
            log_term,
            index,
            entry_at_index,
            entries: entries.into_iter().map(LogEntry::from).collect(),
            commit,
            commit_term,
            snapshot: None,
            reject,
            reject_hint,
            context,
        });
        Ok(Self {
            group,
            sender,
            sender_incarnation,
            sender_uptime,
            recipient_incarnation,
            content,
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Content {
    Raft(RaftMessage),
    ProbeRequest(Box<Probe>),
    ProbeResponse(Box<Probe>),
    /// Asks a peer whose probe has `serves_entries` for the entries that the sender lacks.
    EntriesRequest {
        committed_index: u64,
        /// The term of each entry of the sender from `committed_index` on.
        terms: Vec<u64>,
    },
    EntriesResponse {
        /// The end of the sender's log, which `append` may not reach.
        last_position: LogPosition,
        append: RaftMessage,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Probe {
    pub report: Report,
    /// A response repeats that of its request.
    pub origin: ProbeOrigin,
    /// The round-trip time within which the sender reaches a majority of the voters.
    pub quorum_round_trip: Option<Duration>,
    pub is_caught_up: bool,
    /// Whether the sender takes no part in the group until another node has reported to it.
    #[serde(default)]
    pub is_blocked: bool,
    /// Whether the sender answers an `EntriesRequest`. Releases before format 5 do not.
    #[serde(default)]
    pub serves_entries: bool,
    pub history: History,
    /// The index of the last state check that the sender has applied since its start.
    pub state_check_index: u64,
    /// The last digest that the sender has computed.
    pub digest: Option<StateDigest>,
}

/// The state of a replica when it sent a probe request.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ProbeOrigin {
    pub uptime: Duration,
    pub recovery_round: u64,
}

/// Returns the frame at `offset` of the recipient's snapshot file, if that is at `snapshot_index`.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchSnapshotFrame {
    pub group: GroupId,
    pub snapshot_index: u64,
    pub offset: u64,
}

/// Asks for the ID and the name of the node that serves an address.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetNodeIdentity {}

/// Asks for the current state of the recipient's replica of `group`.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetReport {
    pub group: GroupId,
}

/// The types that cross the network. A type is encoded as its index in this table.
const MESSAGE_TYPES: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgTimeoutNow,
];

#[derive(Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    type_index: usize,
    term: u64,
    log_term: u64,
    index: u64,
    /// The sender's entry at `index`, in an append or in its acknowledgement.
    entry_at_index: Option<EntryId>,
    /// The entries after `index`.
    entries: Vec<LogEntry>,
    commit: u64,
    commit_term: u64,
    snapshot: Option<Box<SnapshotMetadata>>,
    reject: bool,
    reject_hint: u64,
    context: Bytes,
}

impl RaftMessage {
    /// Takes the entries from `log`, which has their hashes. Returns `None` for an append whose
    /// entries have been replaced or released since.
    pub fn from_raft(message: Message, log: &EntryLog) -> Option<Self> {
        let type_index = MESSAGE_TYPES.iter().position(|&known| known == message.msg_type);
        let (mut entry_at_index, mut entries) = (None, Vec::new());
        if message.msg_type == MessageType::MsgAppend {
            let last_term = message.entries.last().map_or(message.log_term, |entry| entry.term);
            let last_index = message.index + message.entries.len() as u64;
            let last_position = LogPosition { term: last_term, index: last_index };
            log.find_id(last_index).filter(|last| last.position == last_position)?;
            entry_at_index = Some(log.find_id(message.index)?);
            entries.extend(log.iter_after(message.index).take(message.entries.len()).cloned());
        } else if message.msg_type == MessageType::MsgAppendResponse && !message.reject {
            entry_at_index = log.find_id(message.index);
        }
        Some(Self {
            type_index: type_index.expect("only a leader is given proposals, reads and transfers"),
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            entry_at_index,
            entries,
            commit: message.commit,
            commit_term: message.commit_term,
            snapshot: message.snapshot.as_ref().map(SnapshotMetadata::from_raft).map(Box::new),
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: message.context,
        })
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn snapshot(&self) -> Option<&SnapshotMetadata> {
        self.snapshot.as_deref()
    }

    /// Returns the entries that the message shows to be in the sender's log.
    pub fn iter_entry_ids(&self) -> impl Iterator<Item = EntryId> {
        let entries = self.entries.iter().zip(self.index + 1..);
        self.entry_at_index.into_iter().chain(entries.map(|(entry, index)| entry.get_id(index)))
    }

    pub fn get_acknowledged_entry(&self) -> Option<EntryId> {
        let message_type = MESSAGE_TYPES.get(self.type_index);
        self.entry_at_index.filter(|_| message_type == Some(&MessageType::MsgAppendResponse))
    }

    /// Returns `None` for an unknown type.
    pub fn into_raft(self, sender: NodeId, recipient: NodeId) -> Option<Message> {
        let entries = self.entries.into_iter().zip(self.index + 1..);
        Some(Message {
            msg_type: *MESSAGE_TYPES.get(self.type_index)?,
            from: sender.0,
            to: recipient.0,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            entries: entries.map(|(entry, index)| entry.into_raft(index)).collect(),
            commit: self.commit,
            commit_term: self.commit_term,
            snapshot: self.snapshot.map(|metadata| metadata.to_raft()).into(),
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context,
            ..Message::default()
        })
    }
}
