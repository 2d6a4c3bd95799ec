//! The FUSE mount, through which unmodified programs use the store.
//!
//! - Each `write(2)` is one durable version, even if the kernel splits it (`writer`).
//! - A read-only descriptor is one pinned version, with a page cache of its own (`nodes`).
//! - Any other descriptor reads the latest version, even where the kernel sends no request (`read_guard`).
//! - Advisory locks hold across the cluster (`locks`).
//!
//! The kernel caches no file attributes and no written data.
#![allow(clippy::disallowed_methods, reason = "this crate does not run in the simulator")]

mod access_events;
mod allocation;
mod append_position;
mod attribute_lookups;
mod attributes;
mod caller;
mod caller_memory;
mod caller_stop;
mod change_checks;
mod directory_lookups;
mod dispatch;
mod error;
mod event_marks;
mod failed_reads;
mod guard_holder;
mod handles;
mod helper_threads;
mod holds;
mod inode_details;
mod inode_numbers;
mod kernel_cache;
mod listings;
mod lock_table;
mod locks;
mod lookup_retries;
mod mapped_readers;
mod mount;
mod mount_point;
mod mount_root;
mod namespace;
mod nodes;
mod open;
mod open_permissions;
mod parallel_readahead;
mod pending_version;
mod pinned_version;
mod prefetch;
mod privileges;
mod process_files;
mod read_barrier;
mod read_guard;
mod recreated_files;
mod removal_markers;
mod service_manager;
mod session;
mod short_counts;
mod shutdown;
mod snapshot_fcntl;
mod snapshot_flock;
mod system_call;
mod thread_status;
mod unfinished_calls;
mod writer;

pub use guard_holder::{GUARD_HOLDER_COMMAND, run_guard_holder};
pub use mount::MountOptions;
pub use privileges::drop_capabilities;
pub use service_manager::adopt_stored_groups;
pub use session::serve_mount;
