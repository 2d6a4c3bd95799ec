//! Small pieces in append-only segments. Format version 1 stored pieces of every size this way.

pub(crate) mod appender;
pub(crate) mod reader;
pub(crate) mod record;
pub(crate) mod recovery;
