//! The job of a process: its descendants, and all processes in or below its control groups.
//!
//! A descendant that becomes a daemon stays in its control groups, and Slurm, PBS and systemd give
//! each job its own.

use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::caller::thread_status::{StatField, find_process_id, read_stat_field};

tokio::task_local! {
    /// The thread whose request this task serves.
    pub(crate) static CALLER_THREAD_ID: u32;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Job {
    process_id: u32,
    /// The content of `/proc/TID/cgroup`. If it is empty, the job includes every process.
    control_groups: String,
}

impl Job {
    pub(crate) fn new(thread_id: u32, process_id: u32) -> Self {
        Self { process_id, control_groups: read_control_groups(thread_id).unwrap_or_default() }
    }

    /// Returns false only if the caller of the current request is known to be outside the job.
    pub(crate) fn includes_caller(&self) -> bool {
        let is_outside = |&thread_id: &u32| {
            thread_id != self.process_id
                && read_control_groups(thread_id).is_ok_and(|groups| !self.includes_groups(&groups))
                && self.is_ancestor_of(thread_id).is_ok_and(|is_ancestor| !is_ancestor)
        };
        !CALLER_THREAD_ID.try_with(is_outside).unwrap_or(false)
    }

    /// Each line has the form `NUMBER:CONTROLLERS:PATH`.
    fn includes_groups(&self, control_groups: &str) -> bool {
        let is_outside = |(own, other): (&str, &str)| {
            let (own, other) = (own.split_once(":/")?, other.split_once(":/")?);
            Some(own.0 == other.0 && !Path::new(other.1).starts_with(own.1))
        };
        let mut lines = self.control_groups.lines().zip(control_groups.lines());
        !lines.any(|lines| is_outside(lines) == Some(true))
    }

    fn is_ancestor_of(&self, thread_id: u32) -> io::Result<bool> {
        let mut process_id = find_process_id(thread_id).ok_or(io::ErrorKind::NotFound)?;
        while process_id != self.process_id && process_id != 0 {
            process_id = read_stat_field(process_id, StatField::ParentId)? as u32;
        }
        Ok(process_id == self.process_id)
    }
}

fn read_control_groups(thread_id: u32) -> io::Result<String> {
    fs::read_to_string(format!("/proc/{thread_id}/cgroup"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn job_includes_the_groups_below_its_own_in_every_hierarchy() {
        let job = Job { process_id: 1, control_groups: "4:memory:/slurm/job_1\n0::/\n".into() };
        for (memory_group, is_included) in
            [("job_1", true), ("job_1/step_0", true), ("job_10", false), ("", false)]
        {
            let groups = format!("4:memory:/slurm/{memory_group}\n0::/system.slice\n");
            assert_eq!(job.includes_groups(&groups), is_included, "{memory_group}");
        }
    }
}
