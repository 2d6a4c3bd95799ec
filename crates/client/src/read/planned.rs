//! Reads by a plan that the caller already has.

use bytes::Bytes;
use piecelog_proto::plan::ReadPlan;
use piecelog_proto::{ByteRange, Result};

use super::Resolution;
use super::inline_data::extract_inline_data;
use super::overlay::resolve_extents;
use crate::File;

impl File {
    /// Returns the concatenated data of `ranges`, which must be ascending, disjoint and not empty, and
    /// which `plan` must resolve. A log replica reads packs in this way.
    pub async fn read_planned(&self, mut plan: ReadPlan, ranges: &[ByteRange]) -> Result<Bytes> {
        let (mut extents, mut inline_data) = (Vec::new(), Vec::new());
        extract_inline_data(&mut plan, &mut inline_data);
        resolve_extents(&plan, ranges, &mut extents);
        let (version, size, inline_data) = (plan.version, plan.size, inline_data.into());
        let resolution = Resolution { version, size, ranges: ranges.into(), extents, inline_data };
        Ok(self.fetch_window(resolution, self.session.compute_deadline()).await?.into_bytes())
    }
}
