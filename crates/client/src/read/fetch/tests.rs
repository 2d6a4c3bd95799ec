//! Drives a [`FetchPlanner`] against model nodes of one coded group.

use bytes::Bytes;
use itertools::Itertools;
use piecelog_erasure::{ShardData, encode_piece};
use piecelog_proto::NodeId;
use piecelog_proto::checksum::{CHUNK_BYTES, compute_checksum, compute_chunk_checksums};
use piecelog_proto::storage::{Fragment, PartKind, StripeHeader};

use super::*;
use crate::peers::PeerTable;
use crate::placement::tests::{CODED_GROUP, create_map};
use crate::read::overlay::tests::build_location;

/// Offsets and lengths: all of the piece, part of a chunk, two stripes, and the short last stripe.
const SPANS: [(u32, u32); 4] = [(0, 70_000), (4200, 100), (16_000, 1000), (69_000, 1000)];

struct Model {
    map: ClusterMap,
    peers: PeerTable,
    piece: Vec<u8>,
    /// The shard of each node, or the status that it answers. A call to a node with neither fails.
    nodes: Vec<Result<ShardData, Option<FragmentStatus>>>,
    paused_nodes: Vec<usize>,
}

impl Model {
    fn new() -> Self {
        let piece = (0..70_000).map(|index| (index % 251) as u8).collect_vec();
        let nodes = encode_piece(&piece, 4, 2).into_iter().map(Ok).collect();
        let (peers, paused_nodes) = Default::default();
        Self { map: create_map(6), peers, piece, nodes, paused_nodes }
    }

    fn answer_query(
        &self,
        node: NodeId,
        query: (Fragment, PartKind),
    ) -> (Vec<FragmentStatus>, Bytes) {
        let (Fragment { offset, length, .. }, kind) = query;
        let stored = match &self.nodes[node.0 as usize] {
            Ok(stored) => stored,
            Err(status) => return (Vec::from_iter(status.clone()), Bytes::new()),
        };
        if !kind.is_stripes() && kind != PartKind::Slot(stored.shard.slot) {
            return (vec![FragmentStatus::NotFound], Bytes::new());
        }
        let end = stored.data.len().min((offset + length) as usize);
        let data = stored.data.slice(offset as usize..end);
        if !kind.is_stripes() {
            return (vec![FragmentStatus::Found { checksum: compute_checksum(&data) }], data);
        }
        let checksums = compute_chunk_checksums(&data);
        let stripe_checksums =
            stored.stripe_checksums[offset as usize / CHUNK_BYTES..][..checksums.len()].into();
        let length = data.len() as u32;
        let header = StripeHeader { shard: stored.shard, length, checksums, stripe_checksums };
        (vec![FragmentStatus::Stripes(header.into())], data)
    }

    /// Asserts that any data is right, and returns the size of each request.
    fn read_span(&self, (offset, length): (u32, u32)) -> Result<Vec<usize>, ErrorKind> {
        let span = Fragment { piece: build_location(1).id, offset, length };
        let fragments =
            [LocatedFragment { span, storage_group: CODED_GROUP, capability: Default::default() }];
        let mut planner = FetchPlanner::new(&self.map, &self.peers, &fragments, (1, 2)).unwrap();
        let mut request_sizes = Vec::new();
        while !planner.is_complete() {
            let batch = planner.due_batches.remove(0);
            request_sizes.push(batch.byte_count);
            if self.paused_nodes.contains(&(batch.node.0 as usize)) {
                planner.hedge_batch(&batch, &self.peers, || true);
                continue;
            }
            let queries = planner.list_requests(&batch).into_iter();
            let (statuses, payloads): (Vec<_>, Vec<_>) =
                queries.map(|query| self.answer_query(batch.node, query)).unzip();
            planner.record_response(&batch, (statuses.concat(), payloads.concat().into()));
            planner.replace_queries(&batch, &self.peers).map_err(|error| error.kind)?;
        }
        let slices =
            planner.into_data()[0].list_slices(offset, offset..offset + length).collect_vec();
        assert!(slices.concat() == self.piece[offset as usize..][..length as usize]);
        Ok(request_sizes)
    }
}

#[test]
fn a_healthy_read_requests_only_its_own_bytes() {
    let expected: [&[usize]; 4] =
        [&[20_480, 16_752, 16_384, 16_384], &[100], &[616, 384], &[632, 368]];
    for (span, expected) in SPANS.into_iter().zip(expected) {
        assert_eq!(Model::new().read_span(span).unwrap(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_decodes_at_once_if_a_data_shard_is_on_a_suspected_node() {
    let mut model = Model::new();
    model.peers.record_health(NodeId(1), Health::Slow);
    model.paused_nodes.push(1);
    assert_eq!(model.read_span((4200, 100)), Ok(vec![CHUNK_BYTES; 4]));
    assert_eq!(model.read_span((0, 100)), Ok(vec![100]));
}

#[test]
fn a_read_survives_any_two_faulty_nodes() {
    let faults: [fn(&mut Model, usize); 5] = [
        |model, index| model.nodes[index] = Err(None),
        |model, index| model.nodes[index] = Err(Some(FragmentStatus::NotFound)),
        |model, index| model.nodes[index] = Err(Some(FragmentStatus::Corrupt)),
        |model, index| model.nodes[index] = model.nodes[(index + 1) % 6].clone(),
        |model, index| model.paused_nodes.push(index),
    ];
    for pair in faults.into_iter().cartesian_product(0..6).combinations(2) {
        let mut model = Model::new();
        pair.into_iter().for_each(|(fault, index)| fault(&mut model, index));
        assert_eq!(SPANS.map(|span| model.read_span(span).err()), [None; 4]);
    }
}

#[test]
fn a_read_uses_the_slots_that_the_nodes_really_hold() {
    let mut model = Model::new();
    model.nodes.rotate_left(1);
    model.nodes[4..].fill(Err(None));
    assert_eq!(SPANS.map(|span| model.read_span(span).err()), [None; 4]);
}

#[test]
fn three_faulty_nodes_fail_only_the_reads_that_need_them() {
    for (status, expected) in [
        (None, ErrorKind::Unavailable),
        (Some(FragmentStatus::NotFound), ErrorKind::Unavailable),
        (Some(FragmentStatus::Corrupt), ErrorKind::Corruption),
    ] {
        let mut model = Model::new();
        model.nodes[1..4].fill(Err(status));
        assert_eq!(model.read_span((4200, 100)), Err(expected));
        assert_eq!(model.read_span((0, 100)), Ok(vec![100]));
    }
}

#[test]
fn parity_of_other_data_is_never_decoded() {
    let mut model = Model::new();
    model.nodes[1] = Err(Some(FragmentStatus::NotFound));
    for (slot, expected) in [(4, None), (5, Some(ErrorKind::Corruption))] {
        model.nodes[slot].as_mut().unwrap().data =
            encode_piece(&[7; 70_000], 4, 2).remove(slot).data;
        assert_eq!(model.read_span((4200, 100)).err(), expected);
    }
}

#[test]
#[should_panic = "I4: no part"]
fn the_data_of_an_incomplete_fetch_stops_the_process() {
    let Model { map, peers, .. } = Model::new();
    let span = Fragment { piece: build_location(1).id, offset: 0, length: 1 };
    let fragments =
        [LocatedFragment { span, storage_group: CODED_GROUP, capability: Default::default() }];
    FetchPlanner::new(&map, &peers, &fragments, (1, 2)).unwrap().into_data();
}
