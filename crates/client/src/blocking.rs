//! The client for programs without an asynchronous runtime.
//!
//! Each method behaves like the asynchronous method of the same name. All handles are thread-safe.
//! In a forked child they open their own connections, leases and pins on first use, and never
//! release those of the parent. Only transactions, streams and pending writes do not survive a fork.

/// Defines blocking methods that pass their arguments to the handle that `run_operation` provides.
macro_rules! forward_methods {
    ($handle:ident: $(fn $name:ident($($parameter:ident: $type:ty),*) -> $output:ty;)*) => {$(
        #[doc = concat!("See [`crate::", stringify!($handle), "::", stringify!($name), "`].")]
        pub fn $name(&self, $($parameter: $type),*) -> Result<$output> {
            self.run_operation(async |handle| handle.$name($($parameter),*).await)
        }
    )*};
}

mod client;
mod executor;
mod file;
mod process_local;
mod snapshot;
mod stream;
mod suspended_calls;
mod thread_exit;
mod transaction;

pub use client::Client;
pub use executor::InterruptCheck;
pub use file::File;
pub use snapshot::Snapshot;
pub use stream::{Scan, StreamIterator, Watch};
pub use transaction::{PendingWrite, Transaction};
