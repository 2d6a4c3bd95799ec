//! Reads the packed bytes of a plan, which a log replica does for a restricted token.

use bytes::Bytes;
use piecelog_proto::limits::MAX_RESOLVE_RANGES;
use piecelog_proto::plan::ReadPlan;
use piecelog_proto::{ByteRange, Result};
use rustc_hash::FxHashSet;

use super::Resolution;
use super::overlay::resolve_extents;
use crate::File;

impl File {
    /// Returns the offset and the data of each part of `ranges` that `plan` takes from a pack. `ranges`
    /// must be ascending and disjoint.
    pub async fn read_packed(
        &self,
        plan: &ReadPlan,
        ranges: &[ByteRange],
    ) -> Result<Vec<(u64, Bytes)>> {
        let packs = FxHashSet::from_iter(
            plan.pack_indexes.iter().map(|&index| plan.pieces[index as usize].id),
        );
        let (mut extents, mut parts, deadline) =
            (Vec::new(), Vec::new(), self.session.compute_deadline());
        resolve_extents(plan, ranges, &mut extents);
        extents.retain(|extent| packs.contains(&extent.piece.id));
        for extents in extents.chunks(MAX_RESOLVE_RANGES) {
            let resolution = Resolution {
                version: plan.version,
                size: plan.size,
                ranges: extents.iter().map(|extent| extent.range).collect(),
                extents: extents.to_vec(),
                inline_data: Bytes::new(),
            };
            let mut data = self.fetch_window(resolution, deadline).await?.into_bytes();
            parts.extend(
                extents
                    .iter()
                    .map(|extent| (extent.range.start, data.split_to(extent.range.len() as usize))),
            );
        }
        Ok(parts)
    }
}
