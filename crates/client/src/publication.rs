//! Publishing and inspecting versions: tags, waits, history, clones and restores.

mod history;
mod path_watch;
mod tags;
mod wait;

pub use wait::Watch;
pub(crate) use wait::{RESPONSE_ALLOWANCE, should_repeat_poll};
