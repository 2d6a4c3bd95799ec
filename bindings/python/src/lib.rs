//! The native module of the Python package, a thin layer over the blocking client.
//!
//! Every call that waits releases the GIL and runs Python's signal handlers while it waits.
//! `piecelog/_native.pyi` declares the types.

mod arguments;
mod buffer;
mod call;
mod client;
mod file;
mod results;
mod snapshot;
mod transaction;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::{
        client::{Client, connect},
        file::{File, Watch},
        snapshot::{Scan, Snapshot},
        transaction::Transaction,
    };

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    #[pymodule_export]
    const TEMPORARY_NAME_PREFIX: &str = piecelog_proto::path::TEMPORARY_NAME_PREFIX;

    /// Return whether `name` is `TEMPORARY_NAME_PREFIX` followed by a UUID.
    #[pyo3::pyfunction]
    fn is_temporary_name(name: &str) -> bool {
        piecelog_proto::path::is_temporary_name(name)
    }

    /// Return each `(start, end)` of `chunk` that a sparse copy writes, and the next chunk's
    /// `inner_hole_count`.
    #[pyo3::pyfunction]
    fn find_data_ranges(chunk: &[u8], mut inner_hole_count: usize) -> (Vec<(usize, usize)>, usize) {
        let ranges = piecelog_client::find_data_ranges(chunk, &mut inner_hole_count);
        (ranges.into_iter().map(|range| (range.start, range.end)).collect(), inner_hole_count)
    }
}
