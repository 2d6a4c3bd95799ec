//! Limits of size and count. A request past a limit is refused before it allocates.

/// The largest file size: 1 PiB.
pub const MAX_FILE_BYTES: u64 = 1 << 50;
/// The largest piece. Larger writes become several pieces.
pub const MAX_PIECE_BYTES: usize = 4 << 20;
/// The most runs, and the most pieces, in one version or image.
pub const MAX_RUNS_PER_VERSION: usize = 1 << 19;
/// The largest encoded message in one frame.
pub const MAX_BODY_BYTES: usize = 64 << 20;
/// The most bulk data in one frame.
pub const MAX_PAYLOAD_BYTES: usize = 64 << 20;
/// The most bytes that one `FetchParts` request may ask for.
pub const MAX_FETCH_BYTES: usize = 8 << 20;
/// The most fragments in one `FetchParts` request.
pub const MAX_FETCH_FRAGMENTS: usize = 4096;
/// The most ranges in one `ResolveRead` request.
pub const MAX_RESOLVE_RANGES: usize = 4096;
/// The most ranges of settled sequences in one request.
pub const MAX_SETTLED_RANGES: usize = 1 << 20;
/// The longest path, in bytes of UTF-8.
pub const MAX_PATH_BYTES: usize = 4096;
/// The longest path component or tag name, in bytes of UTF-8.
pub const MAX_NAME_BYTES: usize = 255;
