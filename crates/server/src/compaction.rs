//! The compaction worker of a storage node.
