//! Requests about tags, waiting for versions, and the history of a file.
