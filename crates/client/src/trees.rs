//! Directory tags, and the trees that they name.

mod copies;
mod diff;
mod live_tree;
mod staging;
mod tagged_tree;
mod tags;

pub use diff::{DifferenceKind, TreeDifference};
pub use tagged_tree::TaggedTree;

/// The most requests that one operation on a tree has in flight.
const MAX_CONCURRENT_REQUESTS: usize = 64;

/// Joins two relative paths, of which either may be empty.
fn join_paths(parent: &str, path: &str) -> String {
    let separator = if parent.is_empty() || path.is_empty() { "" } else { "/" };
    format!("{parent}{separator}{path}")
}
