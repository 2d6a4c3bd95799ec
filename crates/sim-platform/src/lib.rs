//! Simulated machines on which unmodified server and client code runs deterministically.
//!
//! Everything runs on one thread in virtual time, and every random choice derives from one seed.
//! A test adds [`Machine`]s to a [`Simulation`], runs code in the `Environment` of their processes,
//! and injects faults through the machines, their [`Disk`]s and the [`SimulatedNetwork`].

mod disk;
mod machine;
mod network;
mod random;
mod simulation;

pub use disk::{DeviceImage, DirectoryFault, Disk, DiskFaults, DiskImage};
pub use machine::Machine;
pub use network::{MessageFaults, SimulatedNetwork};
pub use random::Random;
pub use simulation::{Simulation, describe_current_task};
