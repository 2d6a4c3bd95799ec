//! The FUSE mount, through which unmodified programs use the store.
//!
//! - Each `write(2)` is one durable version, even if the kernel splits it (`writer`). With
//!   `--write-back`, the client's `BufferedFile` may instead commit it later, together with others.
//! - A read-only descriptor is one pinned version, with a page cache of its own (`nodes`).
//! - Any other descriptor reads the latest version, even where the kernel sends no request (`read_guard`).
//! - Advisory locks hold across the cluster (`locks`).
//!
//! The kernel caches no file attributes and no written data.
//!
//! Each layer imports only those before it: `saved_state`, `caller`, `kernel_cache`, `files`, `locks`, `namespace`,
//! `dispatch`, `session`.
#![allow(clippy::disallowed_methods, reason = "this crate does not run in the simulator")]

mod caller;
mod dispatch;
mod error;
mod files;
mod kernel_cache;
mod locks;
mod namespace;
mod options;
mod saved_state;
mod session;

pub use kernel_cache::service_manager::adopt_stored_groups;
pub use options::MountOptions;
pub use session::background::WaitingParent;
pub use session::holder::{HOLDER_COMMAND, Predecessor, run_holder};
pub use session::privileges::drop_capabilities;
pub use session::{resume_mount, serve_mount};
