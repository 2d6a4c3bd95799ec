//! The coordinator's handle to a worker process.

use std::io::BufReader;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::Context;
use serde::Serialize;
use tokio::sync::mpsc;

use crate::clock::Timestamp;
use crate::frame::{read_frame, write_frame};
use crate::operation::Batch;
use crate::worker::{Assignment, WorkerMessage};

/// A process index, and a message from that process.
pub type ReceivedMessage = (usize, anyhow::Result<WorkerMessage>);

/// Kills the process when dropped.
pub struct WorkerProcess(Child);

impl WorkerProcess {
    pub fn spawn(
        assignment: &Assignment,
        messages: mpsc::Sender<ReceivedMessage>,
    ) -> anyhow::Result<Self> {
        // In its own process group, a worker does not receive the terminal's SIGINT.
        let mut child = Command::new(std::env::current_exe()?)
            .args(["bench", "worker"])
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .context("cannot start a worker process")?;
        let mut output = BufReader::new(child.stdout.take().expect("stdout is piped"));
        let process_index = assignment.process_index as usize;
        std::thread::spawn(move || {
            loop {
                let message =
                    read_frame(&mut output).and_then(|message| message.context("it exited early"));
                let is_last = matches!(
                    message,
                    Err(_) | Ok(WorkerMessage::Batch(Batch { watermark: Timestamp::MAX, .. }))
                );
                if messages.blocking_send((process_index, message)).is_err() || is_last {
                    break;
                }
            }
        });
        let mut process = Self(child);
        process.send_message(assignment)?;
        Ok(process)
    }

    pub fn send_message(&mut self, message: &impl Serialize) -> anyhow::Result<()> {
        let input = self.0.stdin.as_mut().expect("stdin is piped");
        write_frame(input, message).context("a worker process has exited")
    }
}

impl Drop for WorkerProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
