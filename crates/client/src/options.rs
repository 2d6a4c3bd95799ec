//! The timeouts, sizes and concurrency limits of a client.

use std::path::PathBuf;
use std::time::Duration;
use std::{env, process};

use piecelog_proto::limits::{MAX_FETCH_BYTES, MAX_PIECE_BYTES};
use piecelog_proto::log::inline::MAX_INLINE_BYTES;
use piecelog_proto::{Result, format_error};
use piecelog_rpc::PoolOptions;

/// The longest timeout: one year.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// Names the client as the holder of its pins in `piecelog status`.
    pub name: String,
    /// Names the machine in audit records and load reports.
    pub host_name: String,
    /// See [`PoolOptions::checks_modes`].
    pub checks_modes: bool,
    /// Whether handles can change a removed file while a mount has it open, as POSIX requires of that
    /// mount. Such a change may be deleted at the last close.
    pub writes_unlinked_files: bool,
    /// The configuration file, from [`crate::find_config_path`]. The client reads it again every 5 s,
    /// and adopts new seeds, CA certificates and tokens.
    pub config_path: Option<PathBuf>,
    /// How long an operation is retried. In a large transfer it applies to each piece or window.
    pub timeout: Duration,
    /// Larger writes are divided into pieces of this size, and after 64 of them into larger ones.
    pub piece_bytes: usize,
    /// A write of up to this size, at most 4 KiB, sends its data with its commit.
    pub max_inline_bytes: usize,
    /// Smaller pieces are replicated even if the cluster has coded groups.
    pub min_coded_bytes: usize,
    /// How many pieces of `piece_bytes` one transaction uploads at a time.
    pub max_concurrent_uploads: usize,
    /// Larger reads are divided into windows of this size, each resolved and fetched separately.
    pub read_window_bytes: usize,
    /// How many windows one read or scan fetches at a time.
    pub max_concurrent_windows: usize,
    /// Two spans of a piece are fetched as one fragment if at most this many bytes separate them,
    /// and those contain no whole chunk of 4 KiB.
    pub max_gap_bytes: u32,
    /// From this size on, the client alone verifies a fragment, so that a node need not copy it.
    pub min_zero_copy_bytes: u32,
    /// No upload or fetch is repeated on other nodes before it has taken this long.
    pub min_hedge_delay: Duration,
    /// How long a settled sequence waits for a request to carry it before it is sent by itself.
    pub settlement_delay: Duration,
    /// Commits go through relays in a cluster of at least this many nodes.
    pub min_relay_node_count: usize,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            name: String::new(),
            host_name: String::new(),
            checks_modes: false,
            writes_unlinked_files: false,
            config_path: None,
            timeout: Duration::from_secs(60),
            piece_bytes: 1 << 20,
            max_inline_bytes: MAX_INLINE_BYTES,
            min_coded_bytes: 16 << 10,
            max_concurrent_uploads: 16,
            read_window_bytes: 4 << 20,
            max_concurrent_windows: 8,
            max_gap_bytes: 4096,
            min_zero_copy_bytes: 64 << 10,
            min_hedge_delay: Duration::from_millis(20),
            min_relay_node_count: PoolOptions::default().min_relay_node_count,
            settlement_delay: Duration::from_secs(2),
        }
    }
}

impl ClientOptions {
    pub(crate) fn validate(&self) -> Result<()> {
        let counts = [
            ("piece_bytes", self.piece_bytes, MAX_PIECE_BYTES),
            ("max_concurrent_uploads", self.max_concurrent_uploads, 1024),
            ("read_window_bytes", self.read_window_bytes, MAX_FETCH_BYTES),
            ("max_concurrent_windows", self.max_concurrent_windows, 1024),
        ];
        for (name, value, limit) in counts {
            if !(1..=limit).contains(&value) {
                return Err(format_error!(
                    InvalidArgument,
                    "{name} {value} must be between 1 and {limit}"
                ));
            }
        }
        if self.max_inline_bytes > MAX_INLINE_BYTES {
            return Err(format_error!(
                InvalidArgument,
                "max_inline_bytes {} must be at most {MAX_INLINE_BYTES}",
                self.max_inline_bytes
            ));
        }
        let durations = [
            ("timeout", self.timeout),
            ("min_hedge_delay", self.min_hedge_delay),
            ("settlement_delay", self.settlement_delay),
        ];
        for (name, value) in durations {
            if value.is_zero() || value > MAX_TIMEOUT {
                return Err(format_error!(
                    InvalidArgument,
                    "{name} {value:?} must be positive and at most {MAX_TIMEOUT:?}"
                ));
            }
        }
        Ok(())
    }
}

/// Returns the host name, the process ID and the program name, for [`ClientOptions::name`].
pub fn describe_current_process() -> String {
    let program = env::current_exe().unwrap_or_default();
    let program_name = program.file_name().unwrap_or_default().display();
    format!("{} {} {program_name}", get_host_name(), process::id())
}

pub fn get_host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into()
}
