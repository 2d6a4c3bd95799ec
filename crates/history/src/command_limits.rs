//! The limits that a leader checks before it logs a client's command.
//!
//! They depend on no state, so every attempt of a request fails alike without a stored result (I2).

use std::ops::Range;

use piecelog_proto::compaction::MAX_IMAGE_COPIES;
use piecelog_proto::gateway::AddTimedPin;
use piecelog_proto::limits::MAX_SETTLED_RANGES;
use piecelog_proto::log::delegations::AcquireDelegation;
use piecelog_proto::log::inline::MAX_INLINE_BYTES;
use piecelog_proto::log::locks::{InheritLocks, ReclaimLocks, SetLock};
use piecelog_proto::log::{AcquirePin, Change, Commit, VersionSelector};
use piecelog_proto::publication::{
    AddTag, JoinCollectiveTag, NewTag, RemoveTag, SetRetention, VersionAction, validate_tag_name,
    validate_tag_pattern,
};
use piecelog_proto::{Result, Sequence, format_error};

use crate::Command;

impl Command {
    /// Fails if a field would make the log entry, its stored result or its work unbounded.
    pub fn check_limits(&self) -> Result<()> {
        match self {
            Self::Commit(commit) => check_commit(commit),
            Self::CommitInline(request) => {
                check_inline_record(&request.commit.change, request.data.len())?;
                check_commit(&request.commit)
            }
            Self::AcquirePin(AcquirePin { header, selector, .. }) => {
                check_selector(selector).and(check_settled(&header.settled))
            }
            Self::AddTimedPin(AddTimedPin { selector, .. }) => check_selector(selector),
            Self::AddTag(AddTag { header, tag, selector, .. }) => {
                validate_tag_name(&tag.name)?;
                check_selector(selector).and(check_settled(&header.settled))
            }
            Self::BoundedChange { change, .. } => {
                if let VersionAction::AddTag(tag) = &change.action {
                    validate_tag_name(&tag.name)?;
                }
                check_selector(&change.selector).and(check_settled(&change.header.settled))
            }
            Self::JoinCollectiveTag(JoinCollectiveTag {
                header, tag: NewTag { name, .. }, ..
            })
            | Self::RemoveTag(RemoveTag { header, name, .. }) => {
                validate_tag_name(name).and(check_settled(&header.settled))
            }
            Self::SetLock(SetLock { header, .. })
            | Self::AcquireDelegation(AcquireDelegation { header, .. })
            | Self::InheritLocks(InheritLocks { header, .. })
            | Self::ReclaimLocks(ReclaimLocks { header, .. })
            | Self::SetRetention(SetRetention { header, .. })
            | Self::DeclineInline(header) => check_settled(&header.settled),
            Self::CommitImage(image) if image.copies.len() > MAX_IMAGE_COPIES => {
                Err(format_error!(
                    InvalidArgument,
                    "{} copies of an image exceed the limit of {MAX_IMAGE_COPIES}",
                    image.copies.len()
                ))
            }
            Self::SettleLease { settled, .. } => check_settled(settled),
            _ => Ok(()),
        }
    }
}

/// A large record needs no check here, because the leader validates it when it plans the steps.
fn check_commit(commit: &Commit) -> Result<()> {
    if let Change::Restore { selector, .. } = &commit.change {
        check_selector(selector)?;
    }
    check_settled(&commit.header.settled)
}

fn check_selector(selector: &VersionSelector) -> Result<()> {
    match selector {
        VersionSelector::Tag(pattern) => validate_tag_pattern(pattern),
        VersionSelector::Latest | VersionSelector::Number(_) => Ok(()),
    }
}

fn check_settled(ranges: &[Range<Sequence>]) -> Result<()> {
    let bounds = ranges.iter().flat_map(|range| [range.start, range.end]);
    if ranges.len() <= MAX_SETTLED_RANGES && bounds.is_sorted() {
        return Ok(());
    }
    Err(format_error!(
        InvalidArgument,
        "{} settled ranges are not ascending, or exceed the limit of {MAX_SETTLED_RANGES}",
        ranges.len()
    ))
}

/// `length` is that of the inline data.
pub(crate) fn check_inline_record(change: &Change, length: usize) -> Result<()> {
    if !(1..=MAX_INLINE_BYTES).contains(&length) {
        return Err(format_error!(
            InvalidArgument,
            "inline data has {length} bytes; expected 1 to {MAX_INLINE_BYTES}"
        ));
    }
    match change.get_record() {
        Some(record) if record.pieces.is_empty() && record.runs.len() <= length => Ok(()),
        _ => Err(format_error!(
            InvalidArgument,
            "an inline commit needs a record with no pieces and at most {length} runs"
        )),
    }
}
