//! The targets for what a client can send.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use piecelog_history::{Command, CommitInline, HistoryOptions, LogState};
use piecelog_proto::cluster::RetentionPolicy;
use piecelog_proto::limits::MAX_FILE_BYTES;
use piecelog_proto::log::{CommitRequest, VersionSelector};
use piecelog_proto::{ByteRange, FileKey, Request, codec};
use piecelog_rpc::inspect_frame;
use piecelog_runtime::Network;
use tokio::io::AsyncWriteExt;

use crate::Recording;
use crate::cluster::{Cluster, run_simulation};

const FRAME_HEADER_BYTES: usize = 30;
/// Long enough for most requests to complete before the next one depends on them.
const FRAME_INTERVAL: Duration = Duration::from_millis(30);
/// The variants of [`Command`] that contain one request.
const REQUEST_VARIANTS: [&str; 7] = [
    "AcquirePin",
    "AddTag",
    "JoinCollectiveTag",
    "RemoveTag",
    "SetRetention",
    "SetLock",
    "AddTimedPin",
];
/// The CBOR header of a map with one entry.
const VARIANT_HEADER: u8 = 0xa1;

pub fn list_streams(recording: &Recording) -> Vec<Vec<u8>> {
    vec![recording.frames.concat()]
}

/// Sends `input` to every node, so that each request reaches the node that can apply it.
pub fn send_stream(_: &Recording, input: &[u8]) -> Result<()> {
    run_simulation(async |simulation| {
        let cluster = Cluster::start(&simulation).await?;
        let (network, addresses) =
            (cluster.client_environment.network(), &cluster.configs.client.seeds);
        try_join_all(addresses.iter().map(|address| send_frames(network, address, input))).await?;
        cluster.nodes.iter().for_each(|(machine, _)| machine.kill_process());
        Ok(())
    })
}

async fn send_frames(network: &dyn Network, address: &str, mut input: &[u8]) -> Result<()> {
    let mut stream = network.connect(address).await?;
    while !input.is_empty() {
        let length = inspect_frame(input).map_or(input.len(), |(length, _)| length);
        if stream.write_all(&input[..length]).await.and(stream.flush().await).is_err() {
            break;
        }
        input = &input[length..];
        tokio::time::sleep(FRAME_INTERVAL).await;
    }
    Ok(())
}

fn list_bodies(recording: &Recording) -> impl Iterator<Item = &[u8]> {
    recording.frames.iter().map(|frame| &frame[FRAME_HEADER_BYTES..])
}

/// Returns the sequence of all commands whose content is a recorded request.
pub fn list_commands(recording: &Recording) -> Vec<Vec<u8>> {
    let candidates = list_bodies(recording).flat_map(|body| {
        let variants = REQUEST_VARIANTS
            .map(|name| [&[VARIANT_HEADER], &codec::encode(name)[..], body].concat());
        variants.into_iter().chain(decode_commit(body).as_ref().map(codec::encode))
    });
    let is_valid =
        |bytes: &Vec<u8>| codec::decode(bytes).is_ok_and(|command| is_from_client(&command));
    vec![candidates.filter(is_valid).flatten().collect()]
}

fn decode_commit(body: &[u8]) -> Option<Command> {
    let CommitRequest { commit, inline_data, .. } = CommitRequest::decode_body(body).ok()?;
    Some(match inline_data {
        Some(data) => Command::CommitInline(CommitInline { commit, data }),
        None => Command::Commit(commit),
    })
}

/// Nodes compute the arguments of the other commands.
fn is_from_client(command: &Command) -> bool {
    !matches!(
        command,
        Command::CreateFile { .. }
            | Command::DeleteFiles { .. }
            | Command::CloneFile { .. }
            | Command::AdvanceClock { .. }
            | Command::RecoverFromMinority
            | Command::BeginEpoch(_)
            | Command::BeginReconciliation { .. }
    )
}

/// Applies a sequence of commands to a log group with one file, while time passes. It then reads
/// the file from a restored snapshot, and deletes it.
pub fn apply_commands(recording: &Recording, mut input: &[u8]) -> Result<()> {
    let commit = list_bodies(recording).find_map(decode_commit);
    let FileKey { group, id: file } =
        commit.expect("the workload commits").get_commit().expect("it is a commit").file;
    let mut state = LogState::new(group, HistoryOptions::default());
    state.apply(Command::CreateFile { file, retention: RetentionPolicy::default() })?;
    state.apply(Command::OpenLease {
        needs_linked_files: false,
        caller: None,
        client: String::new(),
        secret: None,
        retry_timeout: Duration::ZERO,
    })?;
    let mut now_ms = 0;
    while let Ok(command) = codec::take(&mut input) {
        now_ms += 1000;
        if is_from_client(&command) && state.apply(command).is_ok() {
            state.apply(Command::AdvanceClock {
                now_ms,
                unix_ms: now_ms,
                applied_commit_count: u64::MAX,
            })?;
        }
    }
    let mut restored = LogState::new(group, HistoryOptions::default());
    state.create_snapshot().try_for_each(|chunk| restored.restore_chunk(&chunk))?;
    assert_eq!(restored.validate_snapshot(), Ok(()));
    let ranges = [ByteRange { start: 0, end: MAX_FILE_BYTES }];
    restored.resolve_read(file, &VersionSelector::Latest, &ranges)?;
    restored.apply(Command::DeleteFiles { files: file..=file })?;
    restored.apply(Command::AdvanceClock {
        now_ms: u32::MAX.into(),
        unix_ms: 0,
        applied_commit_count: u64::MAX,
    })?;
    Ok(())
}
