//! Publishing and inspecting versions: tags, waits, history, clones and restores.

mod history;
mod tags;
mod wait;

pub use wait::Watch;
