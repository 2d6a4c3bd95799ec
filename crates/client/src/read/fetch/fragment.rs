//! The state machine that obtains one fragment. It performs no I/O.
//!
//! A fragment consists of one *part* per data slot. The single part of a replicated piece comes from
//! any holder, and each part of a coded piece from a holder of its slot. If a slot has no healthy
//! holder, the stripes that contain the fragment are decoded from any `data_count` shards instead.
//! A node that lacks its data proves nothing about the others, so all are asked before failing (I4).

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use piecelog_erasure::{ShardData, Striping, decode_stripes};
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::cluster::{StorageGroup, StorageMembership};
use piecelog_proto::storage::{Fragment, PartKind};
use piecelog_proto::{Error, ErrorKind, NodeId};
use smallvec::SmallVec;

use super::FragmentData;
use super::planner::HolderRank;
use crate::read::layout::LocatedFragment;
use crate::read::verification::{FragmentError, Part};

/// One request for a part, or for the stripes of the fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Query {
    pub(super) node: NodeId,
    pub(super) kind: PartKind,
}

pub(super) type Queries = SmallVec<[Query; 4]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum QueryState {
    Open,
    /// The query is still open, but other queries should replace it.
    Slow,
    Delivered,
    NotFound,
    Corrupt,
    /// The call failed, so the state of the node's data is unknown.
    Failed,
}

pub(super) struct FragmentRead<'a> {
    pub(super) fragment: LocatedFragment,
    pub(super) group: &'a StorageGroup,
    /// One per data slot. The part of a slot that has no byte of the fragment is present and empty.
    parts: SmallVec<[Option<Bytes>; 1]>,
    queries: SmallVec<[(Query, QueryState); 2]>,
    /// The delivered stripes, each with the slot that its node really holds.
    sources: Vec<ShardData>,
    /// Whether the node must verify what it sends, because unverified data has been wrong.
    pub(super) needs_verification: bool,
}

impl<'a> FragmentRead<'a> {
    pub(super) fn new(fragment: LocatedFragment, group: &'a StorageGroup) -> Self {
        let (parts, queries, sources) = Default::default();
        let mut read = Self { fragment, group, parts, queries, sources, needs_verification: false };
        read.parts = (0..group.scheme.data_count)
            .map(|slot| read.locate_bytes(read.get_part_kind(slot)).is_empty().then(Bytes::new))
            .collect();
        read
    }

    pub(super) fn is_complete(&self) -> bool {
        self.parts.iter().all(Option::is_some)
    }

    pub(super) fn into_data(mut self) -> FragmentData {
        assert!(self.is_complete(), "I4: no part of a fragment may be substituted");
        match &mut *self.parts {
            [Some(data)] => std::mem::take(data).into(),
            _ => FragmentData::Striped(self.parts.into_iter().flatten().collect()),
        }
    }

    /// Returns the span of the stored copy or shard that a query of `kind` asks for.
    pub(super) fn get_request(&self, kind: PartKind) -> Fragment {
        let Range { start, end } = self.locate_bytes(kind);
        Fragment { offset: start, length: end - start, ..self.fragment.span }
    }

    /// Returns whether the queries that are open and not slow can complete the fragment.
    pub(super) fn is_covered(&self) -> bool {
        self.list_uncovered_parts().next().is_none() || self.count_uncovered_shards() == 0
    }

    /// Returns the further queries that cover the fragment, as far as holders are left to ask.
    pub(super) fn choose_queries(&self, rank: impl Fn(NodeId) -> Option<HolderRank>) -> Queries {
        if self.is_covered() {
            return Queries::new();
        }
        let is_coded = self.group.scheme.is_coded();
        let rate_source = |(node, slot): (_, Option<u8>)| {
            Some((self.rate_stripe_source(node, slot?)?, rank(node)?, slot?))
        };
        let holders = self.group.list_memberships().flat_map(StorageMembership::list_parts);
        let choose_holder = |kind| {
            let unasked = holders.clone().filter(|&(node, part)| {
                (!is_coded || part.map(PartKind::Slot) == Some(kind))
                    && self.find_query(Query { node, kind }).is_none()
            });
            let best = unasked.filter_map(|(node, _)| rank(node)).max()?;
            (best.is_healthy || !is_coded).then_some(Query { node: best.node, kind })
        };
        let is_decoding = self.queries.iter().any(|(query, _)| query.kind.is_stripes());
        match self.list_uncovered_parts().map(choose_holder).collect() {
            Some(queries) if !is_decoding => queries,
            _ if !is_coded => Queries::new(),
            _ => {
                let sources = holders.clone().filter_map(rate_source).sorted().rev().dedup();
                let queries = sources.map(|(_, rank, slot)| Query {
                    node: rank.node,
                    kind: PartKind::Stripes(slot),
                });
                self.prefer_new_slots(queries).take(self.count_uncovered_shards()).collect()
            }
        }
    }

    /// Moves the queries for a slot that is delivered, requested or earlier in `queries` to the end.
    /// Both mirrors have each slot, and a second shard of it helps only against a wrong one.
    fn prefer_new_slots(
        &self,
        queries: impl Iterator<Item = Query>,
    ) -> impl Iterator<Item = Query> {
        let useful = self
            .queries
            .iter()
            .filter(|query| matches!(query.1, QueryState::Open | QueryState::Delivered));
        let mut kinds = Vec::from_iter(useful.map(|query| query.0.kind));
        let (new, repeated): (Vec<_>, Vec<_>) = queries.partition(|query| {
            let is_new = !self.group.scheme.is_mirrored || !kinds.contains(&query.kind);
            kinds.push(query.kind);
            is_new
        });
        new.into_iter().chain(repeated)
    }

    pub(super) fn set_state(&mut self, query: Query, state: QueryState) {
        match self.find_query(query) {
            Some(index) => self.queries[index].1 = state,
            None => self.queries.push((query, state)),
        }
    }

    pub(super) fn count_queries(&self, state: QueryState) -> usize {
        self.queries.iter().filter(|query| query.1 == state).count()
    }

    /// Returns whether `query` must be sent again. After a mismatch, the node verifies the data, and so
    /// learns whether it must repair it.
    pub(super) fn record_result(
        &mut self,
        query: Query,
        result: Result<Part, FragmentError>,
    ) -> bool {
        let state = match result {
            Ok(part) => {
                self.add_part(query.kind, part);
                QueryState::Delivered
            }
            Err(FragmentError::NotFound) => QueryState::NotFound,
            Err(FragmentError::Corrupt) => QueryState::Corrupt,
            Err(FragmentError::Delayed) => return !self.is_complete(),
            Err(FragmentError::Mismatch) => {
                self.needs_verification = true;
                return true;
            }
        };
        self.set_state(query, state);
        false
    }

    /// The kind is `Corruption` only if every holder has answered, and some data is damaged.
    pub(super) fn describe_failure(&self) -> Error {
        let count_nodes = |is_counted: fn(QueryState) -> bool| {
            let queries = self.queries.iter().filter(|query| is_counted(query.1));
            queries.map(|(query, _)| query.node).sorted().dedup().count()
        };
        let corrupt_count = count_nodes(|state| state == QueryState::Corrupt);
        let is_inconsistent = self.count_source_slots() >= self.parts.len();
        let message = format!(
            "cannot read piece {} of storage group {}: of {} holders, {} lack it and \
             {corrupt_count} have a corrupt {}{}",
            self.fragment.span.piece,
            self.fragment.storage_group,
            count_nodes(|_| true),
            count_nodes(|state| state == QueryState::NotFound),
            if self.group.scheme.is_coded() { "shard" } else { "copy" },
            if is_inconsistent { "; the other shards fail the stripe checksums" } else { "" },
        );
        let unanswered_count = count_nodes(|state| {
            matches!(state, QueryState::Open | QueryState::Slow | QueryState::Failed)
        });
        let is_corrupt = unanswered_count == 0 && (corrupt_count > 0 || is_inconsistent);
        Error::new(if is_corrupt { ErrorKind::Corruption } else { ErrorKind::Unavailable }, message)
    }

    fn add_part(&mut self, kind: PartKind, part: Part) {
        match (part, kind) {
            (Part::Span(data), PartKind::Slot(slot)) => self.parts[usize::from(slot)] = Some(data),
            (Part::Span(data), _) => self.parts[0] = Some(data),
            (Part::Stripes(source), _) => self.add_source(*source),
        }
    }

    fn add_source(&mut self, source: ShardData) {
        self.extract_part(source.shard.slot, &source.data);
        self.sources.push(source);
        let stripes = self.get_striping().find_stripes(&self.locate_bytes(PartKind::Copy));
        if !self.is_complete()
            && let Ok(shards) = decode_stripes(&self.sources, stripes)
        {
            shards.iter().zip(0..).for_each(|(chunks, slot)| self.extract_part(slot, chunks));
        }
        if self.is_complete() {
            self.sources.clear();
        }
    }

    /// Takes the part of `slot`, if it is missing, from that slot's chunks of the stripes.
    fn extract_part(&mut self, slot: u8, chunks: &Bytes) {
        if self.parts.get(usize::from(slot)) == Some(&None) {
            let range = self.locate_bytes(PartKind::Slot(slot));
            let start = (range.start - self.locate_bytes(PartKind::Stripes(slot)).start) as usize;
            let end = start + range.len();
            self.parts[usize::from(slot)] = (end <= chunks.len()).then(|| chunks.slice(start..end));
        }
    }

    /// Returns `None` if `node` cannot supply the stripes of `slot`, and otherwise whether it is likely to. A node
    /// may hold the shard of an earlier slot, instead of that of its latest slot or beside it.
    fn rate_stripe_source(&self, node: NodeId, slot: u8) -> Option<bool> {
        let query = Query { node, kind: PartKind::Stripes(slot) };
        match self.queries.iter().rfind(|(other, _)| other.node == node) {
            _ if self.find_query(query).is_some() => None,
            Some((_, QueryState::Slow | QueryState::Failed)) => None,
            Some((other, _)) if other.kind.is_stripes() => Some(false),
            Some((other, QueryState::Corrupt)) => {
                (other.kind != PartKind::Slot(slot)).then_some(false)
            }
            Some((_, QueryState::NotFound)) => Some(false),
            None | Some((_, QueryState::Open | QueryState::Delivered)) => {
                Some(self.group.find_slot(node) == Some(slot.into()))
            }
        }
    }

    fn list_uncovered_parts(&self) -> impl Iterator<Item = PartKind> {
        let slots = self.parts.iter().positions(Option::is_none);
        slots
            .map(|slot| self.get_part_kind(slot as u8))
            .filter(|&kind| self.count_open_queries(|other| other == kind) == 0)
    }

    /// Returns how many more shards a decode must ask for. It needs one beyond `data_count` if the
    /// delivered shards are inconsistent.
    fn count_uncovered_shards(&self) -> usize {
        let missing_count = self.parts.len().saturating_sub(self.count_source_slots()).max(1);
        missing_count.saturating_sub(self.count_open_queries(PartKind::is_stripes))
    }

    fn count_source_slots(&self) -> usize {
        self.sources.iter().map(|source| source.shard.slot).sorted().dedup().count()
    }

    fn count_open_queries(&self, is_counted: impl Fn(PartKind) -> bool) -> usize {
        let queries = self.queries.iter();
        queries
            .filter(|&&(query, state)| is_counted(query.kind) && state == QueryState::Open)
            .count()
    }

    fn find_query(&self, query: Query) -> Option<usize> {
        self.queries.iter().position(|entry| entry.0 == query)
    }

    fn get_part_kind(&self, slot: u8) -> PartKind {
        if self.group.scheme.is_coded() { PartKind::Slot(slot) } else { PartKind::Copy }
    }

    fn get_striping(&self) -> Striping {
        Striping { data_count: self.group.scheme.data_count }
    }

    fn locate_bytes(&self, kind: PartKind) -> Range<u32> {
        let Fragment { offset, length, .. } = self.fragment.span;
        let span = offset..offset + length;
        match kind {
            PartKind::Copy => span,
            PartKind::Slot(slot) => self.get_striping().locate_span(&span, slot),
            PartKind::Stripes(_) => {
                let stripes = self.get_striping().find_stripes(&span);
                stripes.start * CHUNK_BYTES as u32..stripes.end * CHUNK_BYTES as u32
            }
        }
    }
}
