//! The faults that only a cluster with five voters tolerates.

use anyhow::Context;
use piecelog_proto::cluster::{MAX_VOTER_COUNT, MIN_VOTER_COUNT};
use rand::prelude::*;

use super::Injection;
use crate::child_process::run_command;
use crate::disk::copy_directory;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum VoterFault {
    Kill,
    Pause,
    Wipe,
    RollBack,
}

impl Injection<'_> {
    pub(super) fn fail_two_voters(&mut self) -> anyhow::Result<()> {
        use VoterFault::*;
        let indexes = self.list_targets(|roles| !roles.storage);
        let indexes: [usize; 2] = *indexes
            .first_chunk()
            .context("fail-two-voters needs two nodes without the storage role")?;
        let faults = indexes.map(|index| {
            let fault = [Kill, Pause, Wipe, RollBack][self.rng.random_range(0..4)];
            (index, fault, self.cluster.nodes.directory().join(format!("copy-{index}")))
        });
        for (index, fault, copy) in &faults {
            eprintln!("  {fault:?} for node {index}");
            std::fs::create_dir(copy)?;
            if *fault == RollBack {
                self.freeze_files(*index)?;
                copy_directory(&self.cluster.get_data_directory(*index)?, copy)?;
                self.cluster.nodes.resume_node(*index)?;
            }
        }
        self.hold_fault()?;
        for &(index, fault, _) in &faults {
            match fault {
                Pause => self.cluster.nodes.pause_node(index)?,
                _ => self.cluster.nodes.kill_node(index)?,
            }
        }
        for (index, fault, copy) in &faults {
            if matches!(fault, Wipe | RollBack) {
                let directory = self.cluster.get_data_directory(*index)?;
                std::fs::remove_dir_all(&directory)?;
                copy_directory(copy, &directory)?;
                self.cluster.start_node(*index)?;
            }
            std::fs::remove_dir_all(copy)?;
        }
        self.hold_fault()?;
        faults.iter().try_for_each(|&(index, fault, _)| match fault {
            Kill => self.cluster.start_node(index),
            Pause => self.cluster.nodes.resume_node(index),
            Wipe | RollBack => Ok(()),
        })
    }

    pub(super) fn change_voter_count(&mut self) -> anyhow::Result<()> {
        let indexes = self.list_targets(|roles| roles.log);
        for (voter_count, index) in [MIN_VOTER_COUNT, MAX_VOTER_COUNT].into_iter().zip(indexes) {
            let arguments = format!("settings --log-replicas {voter_count}");
            run_command(&mut self.cluster.cli.create_command(&arguments))?;
            self.kill_node(index)?;
            self.cluster.wait_for_voter_count(voter_count)?;
            self.cluster.wait_until_redundant()?;
        }
        Ok(())
    }
}
