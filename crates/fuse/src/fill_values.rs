//! Recognizes the writes with which parallel HDF5 and PnetCDF store fill values, so that no batch delays them.
//!
//! These libraries then pass a barrier without a sync, so the batch would later overwrite the data of
//! ranks on other machines. Only MPI processes are affected: each rank has its own batch, so no step of
//! theirs is one version in any case.

use bytes::Bytes;
use tokio::sync::OnceCell;

use crate::system_call::read_mappings;

/// A multiple of the size of each numeric type of netCDF.
const PERIOD_BYTES: usize = 8;

#[derive(Default)]
pub(crate) struct FillDetector {
    has_mpi_library: OnceCell<bool>,
}

impl FillDetector {
    /// Returns whether the call of `thread_id` that writes `chunks` may store fill values.
    pub(crate) async fn is_fill(&self, thread_id: u32, chunks: &[(u64, Bytes)]) -> bool {
        self.has_mpi_library.get() != Some(&false)
            && chunks.iter().any(|(_, data)| is_repetitive(data))
            && *self.has_mpi_library.get_or_init(|| has_mpi_library(thread_id)).await
    }
}

/// Returns whether at least half of the periods of `data` equal their predecessor. One write can fill
/// several variables with different values.
fn is_repetitive(data: &[u8]) -> bool {
    let (periods, _) = data.as_chunks::<PERIOD_BYTES>();
    let repetition_count = periods.windows(2).filter(|pair| pair[0] == pair[1]).count();
    repetition_count > 0 && 2 * repetition_count >= periods.len()
}

async fn has_mpi_library(thread_id: u32) -> bool {
    read_mappings(thread_id).await.is_some_and(|mappings| mappings.contains("/libmpi"))
}
