//! What the root, log and storage services of a node share.

pub mod audit;
mod context;
pub mod departure;
pub mod feature_level;
mod forwarded_calls;
mod leadership;
mod lease_confirmation;
pub mod lease_timeout;
pub mod log_activity;
pub mod service_clock;

pub use context::{CALL_TIMEOUT, NodeContext};
pub use forwarded_calls::{ForwardableRequest, register_forwarding};
pub use leadership::run_while_leading;
