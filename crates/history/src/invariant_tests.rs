//! Violates invariants through internal calls, since no command can. Each must stop the process.

use std::time::Duration;

use piecelog_proto::cluster::RetentionPolicy;
use piecelog_proto::publication::ChangeKind;
use piecelog_proto::record::Record;
use piecelog_proto::{LeaseId, Sequence, Version, format_error};

use crate::HistoryOptions;
use crate::context::Context;
use crate::index::{BlockIndex, PlacedRecord};
use crate::pieces::{LivePiece, PieceAddress};
use crate::versions::VersionLog;

const LEASE: LeaseId = LeaseId(1);

/// Returns a context with the active lease [`LEASE`], and a piece of that lease without references.
fn create_context() -> (Context, PieceAddress) {
    let mut context = Context::new(HistoryOptions::default());
    assert_eq!(context.leases.open_lease("client", None, None, Duration::ZERO, None), LEASE);
    (context, PieceAddress { key: (LEASE, Sequence(0)), ..PieceAddress::default() })
}

/// Returns a log whose only retained version is 2.
fn create_versions(context: &mut Context) -> VersionLog {
    let mut versions = VersionLog::new(RetentionPolicy::default(), context);
    for _ in 0..2 {
        versions.push_version(ChangeKind::Write, 1, 0, context);
    }
    versions.raise_floor(Version(2), context);
    versions
}

#[test]
#[should_panic = "I1: pack"]
fn an_open_pack_cannot_lose_its_data() {
    let (mut context, piece) = create_context();
    context.packs.append_data(b"data", 4096);
    context.store_pack(context.packs.open_number, piece, 4);
}

#[test]
#[should_panic = "I2: the request 0 has run twice"]
fn a_request_cannot_have_two_results() {
    let (mut context, _) = create_context();
    let results = &mut context.leases.get_mut(LEASE).unwrap().results;
    for _ in 0..2 {
        results.insert(Sequence(0), format_error!(Conflict, "a result").into());
    }
}

#[test]
#[should_panic = "I5: the released version 2 is not held"]
fn a_hold_cannot_be_released_twice() {
    let mut versions = create_versions(&mut create_context().0);
    versions.acquire_hold(Version(2)).unwrap();
    for _ in 0..2 {
        versions.release_hold(Version(2));
    }
}

#[test]
#[should_panic = "I5: version 1 of an image is not retained"]
fn an_expired_version_cannot_get_an_image() {
    let (mut context, _) = create_context();
    let (versions, record) = (create_versions(&mut context), Record::default());
    let placed = PlacedRecord::from_valid_record(&record, LEASE, 0, &context).unwrap();
    BlockIndex::default().insert_image(&[], placed, Version(1), &versions, &mut context);
}

#[test]
#[should_panic = "I6: the dead piece"]
fn a_dead_piece_cannot_get_a_reference() {
    let (mut context, piece) = create_context();
    context.leases.get_mut(LEASE).unwrap().settle_sequences(&[Sequence(0)..Sequence(1)]);
    context.add_references(piece.key, LivePiece { length: 4, entry_count: 1, referenced_bytes: 4 });
}

#[test]
#[should_panic = "I6: the released piece"]
fn a_piece_without_references_cannot_be_released() {
    let (mut context, piece) = create_context();
    context.release_piece(piece, 4);
}

#[test]
#[should_panic = "I6: the floor moves from 2 to 1"]
fn an_expired_version_cannot_return() {
    let (mut context, _) = create_context();
    create_versions(&mut context).raise_floor(Version(1), &mut context);
}
