//! Reads a local directory. If it has an archive, that adds the tags and the attributes.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow};
use async_trait::async_trait;
use piecelog_proto::namespace::SpecialKind;
use rustix::fs::{FileType, OFlags, readlinkat};

use super::attributes::read_extended_attributes;
use super::content::LocalContent;
use super::directory::{Directory, skip_missing};
use super::scan::{Scanner, Status};
use super::target::is_local_kind;
use crate::archive::{Archive, DirectoryBucket};
use crate::content::{Content, Source, SourceChanged, run_blocking};
use crate::pass::Pass;
use crate::tree::{Attributes, FileState, Identity, Kind, Node, Tags, Tree, is_reserved_name};

/// The change time of a file advances in steps of up to this length.
const CHANGE_TIME_RESOLUTION: Duration = Duration::from_millis(20);

pub struct LocalSource {
    path: PathBuf,
    scan: RefCell<Option<Arc<Scan>>>,
}

struct Scan {
    scanner: Scanner,
    archive: Option<Archive>,
    /// A path of each local file, its status, and the version that it has.
    files: BTreeMap<Identity, (String, Status, u64)>,
}

impl LocalSource {
    pub fn new(path: PathBuf) -> Self {
        Self { path, scan: RefCell::default() }
    }
}

#[async_trait(?Send)]
impl Source for LocalSource {
    async fn scan_tree(&self, pass: &Pass) -> Result<Tree> {
        let path = self.path.clone();
        let (scanner, bucket, entries, errors) = run_blocking(move || {
            let scanner = Scanner::new(Directory::open(&path)?)?;
            let bucket = DirectoryBucket::open_for_reading(&scanner.top)?;
            let (statuses, mut errors) = scanner.list_entries("")?;
            let mut entries = BTreeMap::new();
            for (path, status) in statuses {
                match read_node(&scanner, &path, &status) {
                    Ok(node) => entries.extend(node.map(|node| (path, (status, node)))),
                    Err(error) if path.is_empty() => return Err(error),
                    Err(error) => errors.push((path, error)),
                }
            }
            Ok((scanner, bucket, entries, errors))
        })
        .await?;
        errors.iter().for_each(|(path, error)| pass.record_failure(path, error));
        let archive = match bucket {
            Some(bucket) => Archive::load(Arc::new(bucket)).await?,
            None => None,
        };
        let mut scan = Scan { scanner, archive, files: BTreeMap::new() };
        let tree = scan.build_tree(entries);
        tree.get_node("").with_context(SourceChanged::default)?;
        self.scan.replace(Some(Arc::new(scan)));
        Ok(tree)
    }

    async fn load_tagged_tree(&self, directory: Identity, version: u64) -> Result<Tree> {
        let archive = self.scan.borrow().as_ref().and_then(|scan| scan.archive.clone());
        archive.context("the source has no archive")?.load_tagged_tree(directory, version).await
    }

    async fn open_content(&self, identity: Identity, version: u64) -> Result<Arc<dyn Content>> {
        let scan = self.scan.borrow().clone().context("the source has not been scanned")?;
        // Unlike a local file, the archive has checksums and knows the changed ranges.
        if let Some(archive) =
            scan.archive.as_ref().filter(|archive| archive.has_content(identity, version))
        {
            return archive.open_content(identity, version).await;
        }
        let file = scan.files.get(&identity).filter(|file| file.2 == version);
        let (path, status, _) = file.context("the archive lacks this version")?.clone();
        // A write after this delay gives the file another change time.
        let changed_time = SystemTime::UNIX_EPOCH + Duration::from_nanos(status.changed_unix_ns);
        if changed_time.elapsed().is_ok_and(|age| age < CHANGE_TIME_RESOLUTION) {
            tokio::time::sleep(CHANGE_TIME_RESOLUTION).await;
        }
        let file = run_blocking(move || {
            let file = skip_missing(scan.scanner.top.open_file(&path, OFlags::RDONLY))?;
            let file = file.with_context(SourceChanged::default)?;
            anyhow::ensure!(
                scan.scanner.read_status(&file, "")? == status,
                SourceChanged::default()
            );
            Ok(Arc::new(file))
        });
        let state = Some((version, status.changed_unix_ns));
        Ok(Arc::new(LocalContent { file: file.await?, size: status.size, state }))
    }
}

impl Scan {
    /// An entry takes the identity and the tags that the manifest has for its path, and its version
    /// and attributes too if it is unchanged.
    fn build_tree(&mut self, entries: BTreeMap<String, (Status, Node)>) -> Tree {
        let empty_tree = Tree::default();
        let archived = self.archive.as_ref().map_or(&empty_tree, Archive::get_tree);
        let find_archived =
            |path: &str| Some((*archived.entries.get(path)?, archived.get_node(path)?));
        let mut inodes = BTreeMap::new();
        for (path, (status, node)) in &entries {
            if let Some((identity, archived)) =
                find_archived(path).filter(|(_, archived)| is_unchanged(node, archived))
            {
                inodes.entry(status.identity).or_insert((identity, archived.clone()));
            }
        }
        let mut used = BTreeSet::from_iter(inodes.values().map(|(identity, _)| *identity));
        for (path, (status, node)) in &entries {
            if let Some((identity, archived)) = find_archived(path)
                && let (Kind::File(file), Kind::File(archived)) = (&node.kind, &archived.kind)
                && !inodes.contains_key(&status.identity)
                && used.insert(identity)
            {
                let kind = Kind::File(FileState { tags: archived.tags.clone(), ..file.clone() });
                inodes.insert(
                    status.identity,
                    (identity, Node { kind, attributes: node.attributes.clone() }),
                );
            }
        }
        let mut tree = Tree::default();
        for (path, (status, node)) in entries {
            if tree.has_parent_directory(&path) {
                let (identity, node) =
                    inodes.entry(status.identity).or_insert((status.identity, node));
                tree.insert_entry(&path, *identity, node);
                self.files
                    .extend(node.get_file().map(|file| (*identity, (path, status, file.version))));
            }
        }
        for (path, identity) in &archived.entries {
            if tree.entries.contains_key(path) || !tree.has_parent_directory(path) {
                continue;
            }
            match restore_missing_node(&archived.nodes[identity]) {
                Some(node) if !used.contains(identity) => tree.insert_entry(path, *identity, &node),
                _ => tracing::warn!(path, "the manifest has an entry that the directory lacks"),
            }
        }
        tree
    }
}

/// Returns what the archive alone has of an inode. A file ends at its highest tagged version.
fn restore_missing_node(node: &Node) -> Option<Node> {
    let mut node = node.clone();
    match &mut node.kind {
        Kind::File(file) => file.version = file.list_tagged_versions().pop_last()?,
        Kind::Directory(_) => {}
        kind if is_local_kind(kind) => return None,
        _ => {}
    }
    Some(node)
}

fn is_unchanged(node: &Node, archived: &Node) -> bool {
    match (&node.kind, &archived.kind) {
        (Kind::File(file), Kind::File(archived_file)) => {
            file.size == archived_file.size
                && node.attributes.modified_unix_ns == archived.attributes.modified_unix_ns
        }
        _ => node.is_directory() && archived.is_directory() || node.kind == archived.kind,
    }
}

/// Returns `None` for an entry that has been removed, or that is a temporary one of a store.
fn read_node(scanner: &Scanner, path: &str, status: &Status) -> Result<Option<Node>> {
    let parent = skip_missing(scanner.top.open_parent(path))?;
    let Some((parent, name)) = parent.filter(|(_, name)| !is_reserved_name(name)) else {
        return Ok(None);
    };
    let kind = match status.file_type {
        FileType::Directory => Kind::Directory(Tags::new()),
        FileType::RegularFile => Kind::File(FileState {
            version: status.changed_unix_ns,
            size: status.size,
            tags: Tags::new(),
        }),
        FileType::Symlink => {
            let target = skip_missing(readlinkat(&*parent.0, name, []).map_err(Into::into))?;
            let Some(target) = target else { return Ok(None) };
            Kind::SymbolicLink(target.into_string().context("the target of the link is not UTF-8")?)
        }
        FileType::Fifo => Kind::Special(SpecialKind::Fifo),
        FileType::Socket => Kind::Special(SpecialKind::Socket),
        FileType::CharacterDevice => {
            Kind::Special(SpecialKind::CharacterDevice(status.device_number))
        }
        FileType::BlockDevice => Kind::Special(SpecialKind::BlockDevice(status.device_number)),
        FileType::Unknown => return Err(anyhow!("the type of the entry is unknown")),
    };
    let mut extended = BTreeMap::new();
    if matches!(status.file_type, FileType::Directory | FileType::RegularFile) {
        let file = skip_missing(parent.open_file(name, OFlags::RDONLY))
            .context("cannot open the entry")?;
        let Some(file) = file else { return Ok(None) };
        extended =
            read_extended_attributes(&file).context("cannot read the extended attributes")?;
    }
    let (mode, owner, modified_unix_ns) =
        (status.mode, Some(status.owner), status.modified_unix_ns);
    Ok(Some(Node { kind, attributes: Attributes { mode, owner, modified_unix_ns, extended } }))
}
