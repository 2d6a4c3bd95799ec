//! Runs the piece store on a simulated disk, and compares it with a map of acknowledged pieces.
#![cfg(test)]

mod background;
mod comparison;
mod corruption;
mod crashes;
mod failed_disks;
mod fixture;
mod operations;
mod space;
mod threads;
mod verification;
mod volumes;
