//! Verifies every copy and shard of the retained data below a path, and names the damaged files.

mod assessment;
mod listing;
mod replicas;
mod verifier;

use std::collections::BTreeMap;
use std::fmt;

use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use piecelog_client::{Client, EntryKind, ErrorKind, FileKey, Result};
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::repair::CopyStatus;
use piecelog_proto::{GroupId, NodeId};
use serde::Serialize;

use self::assessment::{Condition, assess_piece};
use self::listing::{RetainedFiles, ignore_removal, list_retained_files};
use self::replicas::find_diverged_replicas;
use self::verifier::{PieceCopies, Verifier};
use crate::problems::describe_divergence;

const CONCURRENT_FILE_COUNT: usize = 256;
/// A report describes at most this many damaged pieces of a file, and only counts the others.
const MAX_EXAMPLE_COUNT: usize = 5;

#[derive(Clone, Debug, Default, Serialize)]
pub struct FsckReport {
    pub file_count: u64,
    pub piece_count: u64,
    /// The total length of the valid copies and shards.
    pub verified_bytes: u64,
    /// The pieces that lack one copy or shard and have no corrupt one. They are not damaged.
    pub pending_piece_count: u64,
    /// The number of pending pieces that are coded.
    pub pending_shard_count: u64,
    /// The names of the nodes that did not answer, and whose copies are thus unverified.
    pub unreachable_nodes: Vec<String>,
    /// The number of copies and shards that each full node lacks, by name. Their repair needs space.
    pub full_nodes: BTreeMap<String, u64>,
    /// The damage by path, or by `removed file ID`.
    pub damaged_files: BTreeMap<String, FileDamage>,
    /// The Raft groups whose replica differs from the others, by the name of its node.
    pub diverged_replicas: BTreeMap<String, Vec<GroupId>>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct FileDamage {
    /// The pieces with a corrupt copy or shard, or that would not survive one more loss.
    pub damaged_piece_count: u64,
    /// The damaged pieces that the nodes that answered cannot supply.
    pub unreadable_piece_count: u64,
    /// Whether the log group lacks the file, which then has no readable version.
    pub is_history_missing: bool,
    /// The state of each copy of the first damaged pieces.
    pub examples: Vec<String>,
}

/// Verifies the file at `path`, or all files below it. `on_progress` receives each increase of
/// [`FsckReport::verified_bytes`].
pub async fn verify_path(
    client: &Client,
    path: &str,
    on_progress: impl Fn(u64),
) -> Result<FsckReport> {
    let diverged = find_diverged_replicas(client).await;
    let RetainedFiles { files, other_files, file_count } =
        list_retained_files(client, path).await?;
    let router = client.router();
    let verifier = Verifier::new(router.clone(), client.options().timeout);
    let report = Mutex::new(FsckReport { file_count: file_count as u64, ..Default::default() });
    let missing_counts = Mutex::new(BTreeMap::<_, u64>::new());
    let record_piece = |path: &str, piece: PieceCopies| {
        if !piece.is_reused {
            for member in list_members_without_part(&piece) {
                *missing_counts.lock().entry(member).or_default() += 1;
            }
            on_progress(list_valid_lengths(&piece).sum());
        }
        report.lock().add_piece(path, &piece, &router.get_map());
    };
    let verify_file = async |(path, key): (String, FileKey)| {
        let is_diverged = diverged.values().any(|groups| groups.contains(&key.group));
        match verifier.verify_file(key, true, |piece| record_piece(&path, piece)).await {
            Err(error) if error.kind == ErrorKind::NotFound => {
                // A diverged replica may have the history that the leader lacks.
                if !is_diverged && is_linked(client, &path, key).await? {
                    report.lock().damaged_files.entry(path).or_default().is_history_missing = true;
                }
                Ok(())
            }
            result => result,
        }
    };
    let results =
        stream::iter(files).map(|file| verify_file(file)).buffer_unordered(CONCURRENT_FILE_COUNT);
    results.try_collect::<()>().await?;
    let verify_other_file = async |(key, name): (FileKey, String)| {
        ignore_removal(verifier.verify_file(key, false, |piece| record_piece(&name, piece)).await)
    };
    let results = stream::iter(other_files).map(|file| verify_other_file(file));
    results.buffer_unordered(CONCURRENT_FILE_COUNT).try_collect::<()>().await?;
    let map = router.get_map();
    let mut full_nodes = BTreeMap::new();
    for (node, missing_count) in missing_counts.into_inner() {
        if verifier.is_node_full(node).await {
            full_nodes.insert(get_node_name(&map, node), missing_count);
        }
    }
    let nodes = verifier.list_unreachable_nodes().into_iter();
    let unreachable_nodes = nodes.map(|node| get_node_name(&map, node)).collect();
    let diverged_replicas = (diverged.into_iter())
        .map(|(node, groups)| (get_node_name(&map, node), Vec::from_iter(groups)))
        .collect();
    Ok(FsckReport { unreachable_nodes, diverged_replicas, full_nodes, ..report.into_inner() })
}

/// Returns whether `path` still names a file that its log group lacks. A removal unlinks the path first.
async fn is_linked(client: &Client, path: &str, key: FileKey) -> Result<bool> {
    match client.lookup(path).await {
        Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(false)
        }
        result => Ok(result? == EntryKind::File(key)),
    }
}

fn list_valid_lengths(piece: &PieceCopies) -> impl Iterator<Item = u64> {
    piece.copies.iter().filter_map(|(_, status)| match status {
        Some(CopyStatus::Valid { length }) => Some(u64::from(*length)),
        Some(CopyStatus::ValidShard(shard)) => Some(shard.get_length().into()),
        _ => None,
    })
}

fn list_members_without_part(piece: &PieceCopies) -> impl Iterator<Item = NodeId> {
    let members = piece.group.iter().flat_map(|group| &group.current.members).copied();
    members.filter(|&member| piece.copies.contains(&(member, Some(CopyStatus::Missing))))
}

fn get_node_name(map: &ClusterMap, node: NodeId) -> String {
    map.nodes.get(&node).map_or_else(|| format!("node {node}"), |info| info.name.clone())
}

fn describe_piece(piece: &PieceCopies, map: &ClusterMap) -> String {
    let describe_copy = |&(node, status)| {
        let status = match status {
            Some(CopyStatus::Valid { .. }) => "valid",
            Some(CopyStatus::ValidShard(shard)) => &format!("valid (shard {})", shard.slot),
            Some(CopyStatus::Missing) => "missing",
            Some(CopyStatus::Corrupt) => "corrupt",
            Some(CopyStatus::Incomplete) => "incomplete",
            None => "unverified",
        };
        format!("{status} on {}", get_node_name(map, node))
    };
    let copies: Vec<_> = piece.copies.iter().map(describe_copy).collect();
    format!("piece {} is {}", piece.piece, copies.join(", "))
}

impl FsckReport {
    pub fn is_success(&self) -> bool {
        self.damaged_files.is_empty()
            && self.diverged_replicas.is_empty()
            && self.full_nodes.is_empty()
    }

    fn add_piece(&mut self, path: &str, piece: &PieceCopies, map: &ClusterMap) {
        let condition = assess_piece(piece);
        if !piece.is_reused {
            let is_coded = piece.group.as_ref().is_some_and(|group| group.scheme.is_coded());
            self.piece_count += 1;
            self.verified_bytes += list_valid_lengths(piece).sum::<u64>();
            self.pending_piece_count += u64::from(condition == Condition::Pending);
            self.pending_shard_count += u64::from(condition == Condition::Pending && is_coded);
        }
        if condition >= Condition::Pending {
            return;
        }
        let damage = self.damaged_files.entry(path.to_owned()).or_default();
        damage.damaged_piece_count += 1;
        damage.unreadable_piece_count += u64::from(condition == Condition::Unreadable);
        if damage.examples.len() < MAX_EXAMPLE_COUNT {
            damage.examples.push(describe_piece(piece, map));
        }
    }
}

impl fmt::Display for FsckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (path, damage) in &self.damaged_files {
            let FileDamage { damaged_piece_count, unreadable_piece_count, examples, .. } = damage;
            if damage.is_history_missing {
                writeln!(formatter, "{path:?}: all versions are lost; remove the path")?;
                continue;
            }
            writeln!(
                formatter,
                "{path:?}: {damaged_piece_count} damaged pieces, of which {unreadable_piece_count} \
                 are unreadable"
            )?;
            examples.iter().try_for_each(|example| writeln!(formatter, "  {example}"))?;
        }
        for (name, groups) in &self.diverged_replicas {
            writeln!(formatter, "{}", describe_divergence(name, groups))?;
        }
        for name in &self.unreachable_nodes {
            writeln!(formatter, "{name} did not answer, so its copies are unverified.")?;
        }
        for (name, count) in &self.full_nodes {
            writeln!(formatter, "{name} is full and lacks its copy or shard of {count} pieces.")?;
        }
        writeln!(formatter, "Files:                {}", self.file_count)?;
        writeln!(formatter, "Pieces:               {}", self.piece_count)?;
        writeln!(formatter, "Verified copies:      {}", ByteSize(self.verified_bytes))?;
        let pending_copy_count = self.pending_piece_count - self.pending_shard_count;
        writeln!(formatter, "Pending third copies: {pending_copy_count}")?;
        writeln!(formatter, "Pending sixth shards: {}", self.pending_shard_count)?;
        write!(formatter, "Damaged files:        {}", self.damaged_files.len())
    }
}
