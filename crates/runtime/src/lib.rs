//! The boundary between piecelog and the operating system.
//!
//! Server and client code reaches tasks, the wall clock, randomness, the network and disks only
//! through an [`Environment`], so that the simulator runs the same code as production. Monotonic
//! time is `tokio::time`, which the simulator's runtime replaces with virtual time.

mod computation;
pub mod control_file;
mod environment;
mod event_loop;
mod file_range;
mod file_system;
pub mod library_threads;
pub mod network;
pub mod sync;
mod system;
mod task;
mod throttle;
pub mod watch;

pub use environment::{Environment, Platform};
pub use event_loop::record_paced_request;
pub use file_range::{DataSource, FileRange};
pub use file_system::{
    DiskSpace, File, FileMetadata, FileSystem, OpenMode, Writeback, is_out_of_resources,
    recreate_directory,
};
pub use network::{Listener, Network, Stream};
pub use system::file_read::DiskReadLimit;
pub use system::network::{find_peer_address, poll_send_file, set_read_threshold};
pub use system::run_node_runtime;
pub use task::{AbortHandle, Task};
pub use throttle::Throttle;
