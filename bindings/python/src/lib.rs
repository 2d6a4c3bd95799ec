//! The native module of the Python package, a thin layer over the blocking client.
//!
//! Every call that waits releases the GIL and runs Python's signal handlers while it waits.
//! `piecelog/_native.pyi` declares the types.

mod arguments;
mod buffer;
mod call;
mod client;
mod file;
mod holes;
mod results;
mod snapshot;
mod transaction;
mod trees;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::{
        client::{Client, connect},
        file::{File, Watch},
        holes::HoleFinder,
        snapshot::{Scan, Snapshot},
        transaction::Transaction,
    };

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    #[pymodule_export]
    const TEMPORARY_NAME_PREFIX: &str = piecelog_proto::path::TEMPORARY_NAME_PREFIX;

    /// Return whether `name` is `TEMPORARY_NAME_PREFIX` followed by a UUID, or a staging directory of a clone.
    #[pyo3::pyfunction]
    fn is_temporary_name(name: &str) -> bool {
        use piecelog_proto::path::{find_lock_file_name, is_temporary_name};
        is_temporary_name(find_lock_file_name(name).unwrap_or(name))
    }
}
