//! Reads a local directory. If it has an archive, that adds the tags and the attributes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow};
use async_trait::async_trait;
use piecelog_proto::namespace::SpecialKind;
use rustix::fs::{FileType, OFlags, SeekFrom, readlinkat, seek};

use super::attributes::read_extended_attributes;
use super::backup::{Backup, Entries, check_enclosing_backup};
use super::content::LocalContent;
use super::directory::{Directory, skip_missing};
use super::scan::{ScanErrors, Scanner, Status};
use crate::archive::Archive;
use crate::content::{Content, Source, SourceChanged, run_blocking};
use crate::pass::Pass;
use crate::tree::{Attributes, FileState, Identity, Kind, Node, Tags, Tree, is_reserved_name};

/// The most listings of a scan that renames overtake.
const MAX_LISTING_COUNT: usize = 3;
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
    async fn check_top(&self) -> Result<()> {
        let path = self.path.clone();
        run_blocking(move || Directory::open(&path).map(drop)).await
    }

    async fn scan_tree(&self, pass: &Pass) -> Result<Tree> {
        let path = self.path.clone();
        let (scanner, entries, errors) = run_blocking(move || {
            let scanner = Scanner::new(Directory::open(&path)?)?;
            read_entries(&scanner).map(|(entries, errors)| (scanner, entries, errors))
        })
        .await?;
        errors.iter().for_each(|(path, error)| pass.record_failure(path, error));
        let backup = Backup::load(&scanner).await?;
        let entries = match &backup {
            Some(backup) => backup.identify_entries(pass, entries),
            None => {
                pass.check_result("", check_enclosing_backup(&self.path).await);
                entries
                    .into_iter()
                    .map(|(path, (status, node))| (path, (status.identity, Some(status), node)))
                    .collect()
            }
        };
        let (mut tree, mut files) = (Tree::default(), BTreeMap::new());
        for (path, (identity, status, node)) in entries {
            if tree.has_parent_directory(&path) {
                tree.insert_entry(&path, identity, &node);
                let file = status.zip(node.get_file());
                files.extend(file.map(|(status, file)| (identity, (path, status, file.version))));
            }
        }
        tree.get_node("").with_context(SourceChanged::default)?;
        let archive = backup.map(Backup::into_archive);
        self.scan.replace(Some(Arc::new(Scan { scanner, archive, files })));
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
            // After this, the next write through a mapping changes the change time too.
            let _ = file.sync_data();
            // This waits for a running `write`, which has set the change time at its start.
            let _ = seek(&file, SeekFrom::Data(0));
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

/// Lists the tree until no rename has hidden an entry from the listing.
fn read_entries(scanner: &Scanner) -> Result<(Entries, ScanErrors)> {
    let (mut attempt_count, earlier_identities) = (0, scanner.list_undated_inodes()?);
    loop {
        let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let (statuses, mut errors) = scanner.list_entries("")?;
        let (mut entries, mut identities) = (BTreeMap::new(), BTreeMap::new());
        for (path, status) in statuses {
            match read_node(scanner, &path, &status) {
                Ok(None) if !is_temporary_path(&path) => continue,
                Ok(node) => entries.extend(node.map(|node| (path.clone(), (status, node)))),
                Err(error) if path.is_empty() => return Err(error),
                Err(error) => errors.push((path.clone(), error)),
            }
            if [i64::MIN, i64::MAX].contains(&status.modified_unix_ns) {
                errors.push((
                    path.clone(),
                    anyhow!("the modification time is not in the years 1678 to 2261"),
                ));
            }
            identities.insert(path, status.identity);
        }
        attempt_count += 1;
        if scanner.has_missed_rename(&identities, start_time.as_nanos() as i64, &earlier_identities)
        {
            if attempt_count < MAX_LISTING_COUNT {
                continue;
            }
            // The failure keeps the pass from removing the copy of the missed inode.
            errors.push((String::new(), SourceChanged::default().into()));
        }
        return Ok((entries, errors));
    }
}

fn is_temporary_path(path: &str) -> bool {
    path.split('/').any(is_reserved_name)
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
