//! Fuzz targets, which fail by panicking. `scripts/fuzz` runs them under libFuzzer.
//!
//! All inputs derive from a recording of a real client on a simulated cluster, so the corpus never
//! falls behind the formats.

mod cluster;
mod files;
mod messages;
mod recording;

use anyhow::Result;

pub use crate::recording::Recording;

pub struct Target {
    pub name: &'static str,
    pub list_seeds: fn(&Recording) -> Vec<Vec<u8>>,
    /// An error is a failure of the harness, and not a rejection of the input.
    pub run_input: fn(&Recording, &[u8]) -> Result<()>,
}

pub const TARGETS: [Target; 5] = [
    Target { name: "frames", list_seeds: messages::list_streams, run_input: messages::send_stream },
    Target {
        name: "commands",
        list_seeds: messages::list_commands,
        run_input: messages::apply_commands,
    },
    Target { name: "segments", list_seeds: files::list_patches, run_input: files::read_pieces },
    Target { name: "logs", list_seeds: files::list_patches, run_input: files::replay_logs },
    Target { name: "snapshots", list_seeds: files::list_patches, run_input: files::load_snapshots },
];

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_target_runs_its_seeds_and_mutations_of_them() {
        let recording = Recording::create().unwrap();
        for target in TARGETS {
            let seeds = (target.list_seeds)(&recording);
            assert!(seeds.concat().len() > 50, "{} has too few seeds", target.name);
            for mut input in seeds {
                for index in (0..input.len()).rev().step_by(input.len().div_ceil(5)) {
                    (target.run_input)(&recording, &input).unwrap();
                    input[index] ^= 0x81;
                }
            }
        }
    }
}
