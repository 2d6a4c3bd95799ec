//! Calls to mock Raft groups.
#![cfg(test)]

mod fixture;
mod probes;
mod relay;
