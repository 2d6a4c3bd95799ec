//! Writes a tree to a local directory.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use async_trait::async_trait;
use piecelog_proto::namespace::SpecialKind;
use rustix::fs::{
    AtFlags, FileType, Mode, OFlags, linkat, mkdirat, mknodat, readlinkat, renameat, symlinkat,
    unlinkat,
};
use rustix::io::Errno;

use super::attributes::set_attributes;
use super::content::LocalContent;
use super::directory::{Directory, skip_missing};
use super::journal::{Journal, Record};
use super::scan::{Scanner, Status};
use super::writer::stage_file;
use crate::archive::{ArchiveUpdate, CollectionSchedule, DirectoryBucket};
use crate::content::{Content, Source, Target, TargetUpdate, run_blocking};
use crate::lineage::{CopiedVersion, Formation};
use crate::mirror::{
    Entry, Mirror, Placements, Removals, Staging, disown_displaced_entries, update_mirror,
};
use crate::pass::Pass;
use crate::tree::{Attributes, Identity, Kind, Node, RESERVED_NAME, Tree, split_path};

pub const STAGING_DIRECTORY_NAME: &str = "staging";

pub struct LocalTarget {
    pub path: PathBuf,
    pub collection: CollectionSchedule,
}

#[async_trait(?Send)]
impl Target for LocalTarget {
    async fn begin_update<'a>(&'a self, pass: &'a Pass) -> Result<Box<dyn TargetUpdate + 'a>> {
        let path = self.path.clone();
        let (top, bucket) = run_blocking(move || {
            std::fs::create_dir_all(&path)
                .with_context(|| format!("cannot create directory {path:?}"))?;
            let top = Directory::open(&path)?;
            Ok((top.clone(), Arc::new(DirectoryBucket::open_for_writing(&top)?)))
        })
        .await?;
        let archive = ArchiveUpdate::begin(pass, bucket.clone(), false, &self.collection).await?;
        Ok(Box::new(LocalUpdate { pass, top, bucket, archive }))
    }
}

struct LocalUpdate<'a> {
    pass: &'a Pass,
    top: Directory,
    bucket: Arc<DirectoryBucket>,
    archive: ArchiveUpdate<'a>,
}

#[async_trait(?Send)]
impl TargetUpdate for LocalUpdate<'_> {
    fn get_formation(&self) -> Option<Formation> {
        self.archive.get_formation()
    }

    async fn list_copies(&self) -> Result<Vec<CopiedVersion>> {
        self.archive.list_copies().await
    }

    async fn open_copy(&self, copy: &CopiedVersion) -> Result<Option<Arc<dyn Content>>> {
        if let Some(content) = self.archive.open_copy(copy).await? {
            return Ok(Some(content));
        }
        let (top, path) = (self.top.clone(), copy.path.clone());
        let file = run_blocking(move || {
            let Ok(file) = top.open_file(&path, OFlags::RDONLY) else { return Ok(None) };
            Ok(Some((Scanner::new(top)?.read_status(&file, "")?, file)))
        });
        let is_unchanged = |status: &Status| {
            status.file_type == FileType::RegularFile
                && Some(status.modified_unix_ns) == copy.modified_unix_ns
        };
        let file = file.await?.filter(|(status, _)| is_unchanged(status));
        Ok(file.map(|(status, file)| {
            Arc::new(LocalContent { file: file.into(), size: status.size, state: None }) as _
        }))
    }

    async fn apply_tree(
        &self,
        source: &dyn Source,
        tree: &Tree,
        formation: Option<Formation>,
    ) -> Result<()> {
        ensure!(
            !tree.entries.contains_key(RESERVED_NAME),
            "the source has an entry {RESERVED_NAME:?}, whose name a local target reserves"
        );
        let (pass, top, bucket) = (self.pass, self.top.clone(), self.bucket.clone());
        self.archive.copy_contents(source, tree, formation).await;
        let (directory, statuses) = run_blocking(|| OpenDirectory::open(top, bucket)).await?;
        let directories = statuses.iter().filter(|(_, status)| status.is_directory());
        let directories = directories.map(|(path, status)| (path.clone(), status.identity));
        let directories = RefCell::new(directories.collect());
        let mirror = LocalMirror { pass, directory: Arc::new(directory), statuses, directories };
        let entries = mirror.statuses.iter();
        let mut entries = entries
            .map(|(path, status)| (path.clone(), mirror.build_entry(path, status)))
            .collect();
        disown_displaced_entries(&mut entries, tree);
        let (source, local_tree) = (self.archive.cache_source(source), select_local_entries(tree));
        let failed =
            update_mirror(pass, &source, &local_tree, &mirror, entries, Removals::default()).await;
        self.archive.publish_tree(tree, &failed).await
    }
}

/// Omits sockets and devices, which only the manifest keeps.
fn select_local_entries(tree: &Tree) -> Tree {
    let mut local_tree = tree.clone();
    local_tree.entries.retain(|_, identity| is_local_kind(&tree.nodes[identity].kind));
    local_tree
}

pub fn is_local_kind(kind: &Kind) -> bool {
    !matches!(kind, &Kind::Special(kind) if kind != SpecialKind::Fifo)
}

pub struct OpenDirectory {
    pub scanner: Scanner,
    pub journal: Journal,
    /// The lock of the bucket keeps the next pass from starting while a thread of this one still writes.
    _bucket: Arc<DirectoryBucket>,
}

impl OpenDirectory {
    fn open(
        top: Directory,
        bucket: Arc<DirectoryBucket>,
    ) -> Result<(Self, BTreeMap<String, Status>)> {
        let (control, scanner) = (top.open_directory(RESERVED_NAME)?, Scanner::new(top)?);
        control.create_private_directory(STAGING_DIRECTORY_NAME)?;
        // An entry that cannot be listed is like any other that no pass has written.
        let staging_path = format!("{RESERVED_NAME}/{STAGING_DIRECTORY_NAME}");
        let (mut statuses, _) = scanner.list_entries(&staging_path)?;
        statuses.remove(&staging_path);
        statuses.extend(scanner.list_entries("")?.0);
        let inodes = BTreeSet::from_iter(statuses.values().map(|status| status.identity));
        Ok((
            Self { scanner, journal: Journal::open(&control, &inodes)?, _bucket: bucket },
            statuses,
        ))
    }

    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        function: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let directory = self.clone();
        run_blocking(move || function(&directory)).await
    }

    /// Sets the attributes of the inode at `path`, makes it durable, and records it as `record`.
    fn complete_inode(
        &self,
        path: &str,
        attributes: &Attributes,
        mut record: Record,
    ) -> Result<()> {
        let status = self.scanner.read_path_status(path)?;
        record.inode = status.identity;
        let earlier = self.journal.get_record(status.identity);
        if earlier.is_some_and(|earlier| earlier.stamps.contains(&status.get_stamp()))
            && status.modified_unix_ns != attributes.modified_unix_ns
        {
            let stamps = vec![status.get_stamp(), (status.size, attributes.modified_unix_ns)];
            self.journal.append_record(Record { stamps, ..record.clone() })?;
        }
        set_attributes(&self.scanner, path, attributes)?;
        let status = self.scanner.read_path_status(path)?;
        record.stamps.extend((!status.is_directory()).then(|| status.get_stamp()));
        let is_new = self.journal.get_record(status.identity).as_ref() != Some(&record);
        if status.is_directory() || is_new && status.file_type == FileType::RegularFile {
            self.scanner.top.open_file(path, OFlags::RDONLY)?.sync_all()?;
        }
        self.journal.append_record(record)
    }

    /// Fails unless `path` has the `expected` inode, which nobody else has written since the scan.
    fn check_entry(&self, path: &str, expected: Option<Status>) -> Result<()> {
        let is_unchanged = match (skip_missing(self.scanner.read_path_status(path))?, expected) {
            (Some(status), Some(expected)) if status.identity == expected.identity => {
                let record = self.journal.get_record(status.identity);
                status.is_directory()
                    || status.get_stamp() == expected.get_stamp()
                    || record.is_some_and(|record| record.stamps.contains(&status.get_stamp()))
            }
            (status, _) => status.is_none(),
        };
        ensure!(is_unchanged, "another program has changed the target during the copy");
        Ok(())
    }
}

struct LocalMirror<'a> {
    pass: &'a Pass,
    directory: Arc<OpenDirectory>,
    /// The entries at the start of the pass.
    statuses: BTreeMap<String, Status>,
    /// The scanned directories and the created ones.
    directories: RefCell<BTreeMap<String, Identity>>,
}

impl LocalMirror<'_> {
    /// A temporary path has none.
    fn find_placement<'a>(&self, path: &'a str) -> Option<(Identity, &'a str)> {
        Some((*self.directories.borrow().get(split_path(path).0)?, path))
    }

    fn build_entry(&self, path: &str, status: &Status) -> Entry {
        let record = self.directory.journal.get_record(status.identity);
        let record = record.filter(|record| record.source == self.pass.hash_source_name());
        let is_modified = |record: &Record| {
            !status.is_directory() && !record.stamps.contains(&status.get_stamp())
        };
        let placements =
            record.as_ref().map(|record| &record.placements).zip(self.find_placement(path));
        Entry {
            is_displaced: placements
                .is_some_and(|(placements, entry)| !placements.contains_entry(entry)),
            inode: status.identity,
            is_directory: status.is_directory(),
            is_modified: record.as_ref().is_some_and(is_modified),
            origin: record.map(|record| record.origin),
        }
    }

    /// The caller sets `inode`.
    fn build_record(&self, origin: Identity, node: &Node, paths: &[&str]) -> Record {
        let (source, version) =
            (self.pass.hash_source_name(), node.get_file().map_or(0, |file| file.version));
        let placements = Placements::new(paths.iter().filter_map(|path| self.find_placement(path)));
        let (stamps, checkpoint) = Default::default();
        Record { inode: origin, source, origin, version, stamps, checkpoint, placements }
    }

    async fn complete_inode(
        &self,
        path: &str,
        (identity, node): (Identity, &Node),
        paths: &[&str],
    ) -> Result<()> {
        let (path, record) = (path.to_owned(), self.build_record(identity, node, paths));
        let attributes = node.attributes.clone();
        self.directory
            .run_blocking(move |directory| directory.complete_inode(&path, &attributes, record))
            .await
    }

    /// Runs `function` on the parent and the name of `path`.
    async fn run_in_parent<T: Send + 'static>(
        &self,
        path: &str,
        function: impl FnOnce(&File, &str) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let path = path.to_owned();
        let run_function = move |directory: &OpenDirectory| {
            let (parent, name) = directory.scanner.top.open_parent(&path)?;
            function(&parent.0, name)
        };
        self.directory.run_blocking(run_function).await
    }

    /// Returns the record of the unmodified copy at `path`, and its content if it is a file.
    async fn open_copy(
        &self,
        path: &str,
        entry: &Entry,
    ) -> Result<(Record, Status, Option<LocalContent>)> {
        let (path, inode) = (path.to_owned(), entry.inode);
        let open_copy = move |directory: &OpenDirectory| {
            let record = directory.journal.get_record(inode).context("the copy has no record")?;
            let status = directory.scanner.read_path_status(&path)?;
            ensure!(
                status.identity == inode && record.stamps.contains(&status.get_stamp()),
                "another program has changed the target during the copy"
            );
            let open_file = || directory.scanner.top.open_file(&path, OFlags::RDONLY);
            let file = (status.file_type == FileType::RegularFile).then(open_file).transpose()?;
            let content =
                file.map(|file| LocalContent { file: file.into(), size: status.size, state: None });
            Ok((record, status, content))
        };
        self.directory.run_blocking(open_copy).await
    }

    async fn is_current(
        &self,
        path: &str,
        record: &Record,
        status: &Status,
        kind: &Kind,
    ) -> Result<bool> {
        Ok(match (kind, status.file_type) {
            (Kind::File(file), FileType::RegularFile) => file.version == record.version,
            (Kind::SymbolicLink(target), FileType::Symlink) => {
                let read_link = |parent: &File, name: &str| Ok(readlinkat(parent, name, [])?);
                self.run_in_parent(path, read_link).await?.as_bytes() == target.as_bytes()
            }
            (Kind::Special(_), FileType::Fifo) => true,
            _ => false,
        })
    }
}

#[async_trait(?Send)]
impl Mirror for LocalMirror<'_> {
    fn get_private_directory(&self) -> Option<String> {
        Some(format!("{RESERVED_NAME}/{STAGING_DIRECTORY_NAME}"))
    }

    fn get_temporary_prefix(&self) -> String {
        format!("{:016x}-", self.pass.hash_source_name())
    }

    fn find_staging_directory<'a>(&self, _: &'a str) -> &'a str {
        ""
    }

    async fn create_directory(&self, path: &str) -> Result<()> {
        let scanner = self.directory.scanner.clone();
        let create_directory = move |parent: &File, name: &str| {
            mkdirat(parent, name, Mode::RWXU)?;
            Ok(scanner.read_status(parent, name)?.identity)
        };
        let identity = self.run_in_parent(path, create_directory).await?;
        self.directories.borrow_mut().insert(path.to_owned(), identity);
        Ok(())
    }

    async fn update_access(&self, path: &str, attributes: &Attributes) -> Result<()> {
        let (path, attributes) = (path.to_owned(), attributes.clone());
        let update =
            move |directory: &OpenDirectory| set_attributes(&directory.scanner, &path, &attributes);
        self.directory.run_blocking(update).await
    }

    async fn update_directory(&self, path: &str, identity: Identity, node: &Node) -> Result<()> {
        self.complete_inode(path, (identity, node), &[path]).await
    }

    async fn update_inode(
        &self,
        source: &dyn Source,
        (identity, node): (Identity, &Node),
        paths: &[&str],
        existing: Option<(&str, &Entry)>,
        staging: Staging<'_>,
    ) -> Result<bool> {
        let mut base = None;
        if let Some((path, entry)) = existing.filter(|(_, entry)| !entry.is_modified) {
            let (record, status, content) = self.open_copy(path, entry).await?;
            if self.is_current(path, &record, &status, &node.kind).await? {
                return self.complete_inode(path, (identity, node), paths).await.map(|()| false);
            }
            base = content.map(|content| (content, record.version));
        }
        if staging.is_resumed && node.get_file().is_none() {
            self.remove_temporary_entry(staging.path).await?;
        }
        match node.kind.clone() {
            Kind::File(file) => {
                let content = source.open_content(identity, file.version).await?;
                let version = (content, self.build_record(identity, node, paths));
                stage_file(self.pass, &self.directory, staging, version, base).await?;
            }
            Kind::SymbolicLink(target) => {
                let create_link =
                    move |parent: &File, name: &str| Ok(symlinkat(&target, parent, name)?);
                self.run_in_parent(staging.path, create_link).await?;
            }
            Kind::Special(_) => {
                let create_fifo = |parent: &File, name: &str| {
                    Ok(mknodat(parent, name, FileType::Fifo, Mode::RUSR, 0)?)
                };
                self.run_in_parent(staging.path, create_fifo).await?;
            }
            Kind::Directory(_) => bail!("a directory cannot be staged"),
        }
        self.complete_inode(staging.path, (identity, node), paths).await.map(|()| true)
    }

    async fn create_link(&self, path: &str, temporary_path: &str) -> Result<()> {
        let (path, temporary_path) = (path.to_owned(), temporary_path.to_owned());
        let create_link = move |directory: &OpenDirectory| {
            let (parent, name) = directory.scanner.top.open_parent(&path)?;
            let (new_parent, new_name) = directory.scanner.top.open_parent(&temporary_path)?;
            linkat(&*parent.0, name, &*new_parent.0, new_name, AtFlags::empty())
                .context("cannot create a hard link")
        };
        self.directory.run_blocking(create_link).await
    }

    async fn rename_entry(
        &self,
        temporary_path: &str,
        path: &str,
        replaced: Option<&Entry>,
    ) -> Result<()> {
        let expected = replaced.map(|_| self.statuses[path]);
        let (path, temporary_path) = (path.to_owned(), temporary_path.to_owned());
        let rename_entry = move |directory: &OpenDirectory| {
            directory.check_entry(&path, expected)?;
            let (parent, name) = directory.scanner.top.open_parent(&temporary_path)?;
            let (new_parent, new_name) = directory.scanner.top.open_parent(&path)?;
            renameat(&*parent.0, name, &*new_parent.0, new_name)
                .context("cannot rename the copy to its path")
        };
        self.directory.run_blocking(rename_entry).await
    }

    async fn remove_entry(&self, path: &str, _: &Entry) -> Result<bool> {
        let (path, status) = (path.to_owned(), self.statuses[path]);
        let remove_entry = move |directory: &OpenDirectory| {
            directory.check_entry(&path, Some(status))?;
            let (parent, name) = directory.scanner.top.open_parent(&path)?;
            let flags = if status.is_directory() { AtFlags::REMOVEDIR } else { AtFlags::empty() };
            match unlinkat(&*parent.0, name, flags) {
                Err(Errno::NOTEMPTY) => Ok(false),
                result => result.map(|()| true).context("cannot remove the entry"),
            }
        };
        self.directory.run_blocking(remove_entry).await
    }

    async fn remove_temporary_entry(&self, temporary_path: &str) -> Result<()> {
        let path = temporary_path.to_owned();
        self.directory
            .run_blocking(move |directory| Ok(directory.scanner.top.remove_file(&path)?))
            .await
    }
}
