//! Replicates a list of numbers on simulated machines.
#![cfg(test)]

mod damaged_files;
mod divergence;
mod failover;
mod five_voters;
mod fixture;
mod former_members;
mod full_disks;
mod known_issues;
mod membership;
mod node;
mod random_faults;
mod replication;
mod restart;
mod sole_voter;
