//! `piecelog._native.HoleFinder`.

use pyo3::prelude::*;

/// Selects the blocks of zeros that one copy omits. `size` is that of its source, if known.
#[pyclass(module = "piecelog._native")]
pub(crate) struct HoleFinder(piecelog_client::HoleFinder);

#[pymethods]
impl HoleFinder {
    #[new]
    fn new(size: Option<u64>) -> Self {
        Self(piecelog_client::HoleFinder::new(size))
    }

    /// Return `(start, end)` ranges that cover every nonzero byte of `chunk`.
    fn find_data_ranges(&mut self, chunk: &[u8]) -> Vec<(usize, usize)> {
        self.0.find_data_ranges(chunk).into_iter().map(|range| (range.start, range.end)).collect()
    }
}
