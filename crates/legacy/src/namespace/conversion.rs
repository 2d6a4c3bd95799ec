//! Serializes the commands and the state of the namespace in the form of its inode table.

use std::collections::BTreeMap;

use piecelog_proto::path::StorePath;
use piecelog_proto::{InodeId, namespace as current};
use serde::{Serialize, Serializer};

use super::*;

#[derive(Serialize)]
enum Command<'a> {
    Change { request: Box<current::ChangeNamespace>, unix_ms: u64 },
    FinishCreation { file: &'a FileKey, result: &'a Result<(), Error>, unix_ms: u64 },
    FinishDeletion { file: &'a FileKey },
    HoldFiles(&'a HoldFiles),
    ExpireHolder { holder: u64 },
    BeginClosing { files: &'a [UntaggedFile] },
    FinishClosing { attempt: &'a UntaggedFile, is_closed: bool, unix_ms: u64 },
    Legacy(LegacyCommand<'a>),
}

#[derive(Serialize)]
enum LegacyCommand<'a> {
    RecordCommit {
        location: current::Location,
        file: &'a FileKey,
        modified: ModificationTime,
    },
    LowerVersion {
        entry: current::EntryKey,
        file: &'a FileKey,
        lost_version: Version,
        modified: ModificationTime,
    },
    Obsolete,
}

impl Serialize for NamespaceCommand {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let command = match *self {
            Self::Change { ref request, unix_ms } => {
                Command::Change { request: request.convert(Default::default()).into(), unix_ms }
            }
            Self::ChangeIf { ref request, ref options, unix_ms } => {
                Command::Change { request: request.convert(options.convert()).into(), unix_ms }
            }
            Self::FinishCreation { ref file, ref result, unix_ms } => {
                Command::FinishCreation { file, result, unix_ms }
            }
            Self::FinishDeletion { ref file } => Command::FinishDeletion { file },
            Self::HoldFiles(ref request) => Command::HoldFiles(request),
            Self::ExpireHolder { holder } => Command::ExpireHolder { holder },
            Self::BeginClosing { ref files } => Command::BeginClosing { files },
            Self::FinishClosing { ref attempt, is_closed, unix_ms } => {
                Command::FinishClosing { attempt, is_closed, unix_ms }
            }
            Self::RecordCommit { ref path, ref file, modified } => {
                let location = path.clone().into();
                Command::Legacy(LegacyCommand::RecordCommit { location, file, modified })
            }
            Self::LowerVersion { ref key, ref file, lost_version, modified } => {
                let entry = key.convert();
                Command::Legacy(LegacyCommand::LowerVersion { entry, file, lost_version, modified })
            }
            Self::AddBarrier { .. } | Self::RecordBarrierIndex { .. } => {
                Command::Legacy(LegacyCommand::Obsolete)
            }
        };
        command.serialize(serializer)
    }
}

impl ChangeNamespace {
    fn convert(&self, mut options: current::ChangeOptions) -> current::ChangeNamespace {
        use current::NamespaceChange as Change;
        let change = match self.change.clone() {
            NamespaceChange::CreateFile { path, exist_ok } => {
                Change::CreateFile { location: path.into(), exist_ok }
            }
            NamespaceChange::CreateDirectory { path, exist_ok } => {
                Change::CreateDirectory { location: path.into(), exist_ok }
            }
            NamespaceChange::CreateOwned { path, is_directory, owner } => {
                options.creation_owner = Some(owner.into());
                match is_directory {
                    true => Change::CreateDirectory { location: path.into(), exist_ok: false },
                    false => Change::CreateFile { location: path.into(), exist_ok: false },
                }
            }
            NamespaceChange::Rename { source, target, replace } => {
                Change::Rename { source: source.into(), target: target.into(), replace }
            }
            NamespaceChange::Remove { path } => Change::Remove { location: path.into() },
            NamespaceChange::CloneFile { source, version, target } => Change::CloneFile {
                source: source.into(),
                version: piecelog_proto::Version(version),
                target: target.into(),
            },
            NamespaceChange::SetAttributes { path, mode, modified } => {
                let modified = modified.map(Into::into);
                let changes = current::AttributeChanges { mode, modified, ..Default::default() };
                Change::SetAttributes { location: path.into(), changes }
            }
            NamespaceChange::SetOwner { path, owner } => {
                let owner = Some(owner.into());
                let changes = current::AttributeChanges { owner, ..Default::default() };
                Change::SetAttributes { location: path.into(), changes }
            }
            NamespaceChange::LinkBackup { path, entry, owner } => {
                let inode = Inode { id: 0, entry }.convert();
                let inode = current::Inode { owner: owner.map(Into::into), ..inode };
                Change::LinkBackup { location: path.into(), inode }
            }
        };
        current::ChangeNamespace {
            request_id: self.request_id,
            known_result_count: self.known_revision,
            change,
            options,
            leases: Vec::new(),
        }
    }
}

impl ChangeOptions {
    fn convert(&self) -> current::ChangeOptions {
        let preconditions = self.preconditions.iter().map(|Precondition { path, expected }| {
            let expected = match expected {
                ExpectedEntry::Directory(id) => current::ExpectedEntry::Inode(InodeId(*id)),
                ExpectedEntry::File(file) => current::ExpectedEntry::Inode(InodeId(file.id)),
                ExpectedEntry::AnyFile => current::ExpectedEntry::AnyFile,
                ExpectedEntry::AnyDirectory => current::ExpectedEntry::AnyDirectory,
            };
            current::Precondition { location: path.clone().into(), expected }
        });
        let (preconditions, creation_mode) = (preconditions.collect(), self.creation_mode);
        current::ChangeOptions { preconditions, creation_mode, ..Default::default() }
    }
}

#[derive(Serialize)]
enum CurrentIntent<'a> {
    Create {
        request_id: u128,
        location: current::Location,
        exist_ok: bool,
        clone_source: &'a Option<(FileKey, Version)>,
        options: current::ChangeOptions,
    },
    Delete {
        last_id: FileId,
    },
    CloseTags {
        tag_revision: u64,
    },
}

impl Serialize for Intent {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let intent = match *self {
            Self::Create(ref creation) => creation.convert(Default::default()),
            Self::CreateIf(ref creation, ref options) => creation.convert(options.convert()),
            Self::CreateOwned(ref creation, ref options, owner) => {
                let creation_owner = Some(owner.into());
                creation.convert(current::ChangeOptions { creation_owner, ..options.convert() })
            }
            Self::Delete { last_id } => CurrentIntent::Delete { last_id },
            Self::CloseTags { tag_revision } => CurrentIntent::CloseTags { tag_revision },
        };
        intent.serialize(serializer)
    }
}

impl Creation {
    fn convert(&self, options: current::ChangeOptions) -> CurrentIntent<'_> {
        let Self { request_id, ref path, exist_ok, ref clone_source } = *self;
        let location = path.clone().into();
        CurrentIntent::Create { request_id, location, exist_ok, clone_source, options }
    }
}

pub(super) fn serialize_locations<S: Serializer>(
    paths: &BTreeMap<StorePath, FileKey>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let locations = paths.iter().map(|(path, file)| (current::Location::from(path.clone()), file));
    serializer.collect_map(locations)
}

/// Only the existence of a result still matters.
pub(super) fn serialize_results<S: Serializer>(
    results: &BTreeMap<u128, Result<Entry, Error>>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(results.keys().map(|request_id| (request_id, None::<()>)))
}

/// The content of a chunk of the namespace, after its conversion.
#[derive(Serialize)]
enum Chunk<'a> {
    Backups(Vec<&'a FileKey>),
    Legacy(LegacyChunk<'a>),
}

#[derive(Serialize)]
enum LegacyChunk<'a> {
    Entries(Vec<(current::EntryKey, current::Inode)>),
    Details(&'a [(u64, InodeDetails)]),
    UndecidedFiles(Vec<(current::EntryKey, current::Inode)>),
    Obsolete,
}

pub fn serialize_inodes<S: Serializer>(
    inodes: &[(EntryKey, Inode)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let entries = inodes.iter().map(|(key, inode)| (key.convert(), inode.convert()));
    Chunk::Legacy(LegacyChunk::Entries(entries.collect())).serialize(serializer)
}

pub fn serialize_details<S: Serializer>(
    details: &[(u64, InodeDetails)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    Chunk::Legacy(LegacyChunk::Details(details)).serialize(serializer)
}

pub fn serialize_undecided_files<S: Serializer>(
    files: &[(FileKey, UndecidedFile)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let files = files.iter().map(|(_, file)| (file.key.convert(), file.inode.convert()));
    Chunk::Legacy(LegacyChunk::UndecidedFiles(files.collect())).serialize(serializer)
}

pub fn serialize_backups<S: Serializer>(
    backups: &[(FileKey, EntryKey)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    Chunk::Backups(backups.iter().map(|(file, _)| file).collect()).serialize(serializer)
}

pub fn serialize_obsolete_chunk<T, S: Serializer>(_: &T, serializer: S) -> Result<S::Ok, S::Error> {
    Chunk::Legacy(LegacyChunk::Obsolete).serialize(serializer)
}

impl EntryKey {
    fn convert(&self) -> current::EntryKey {
        current::EntryKey::new(InodeId(self.0), &self.1)
    }
}

impl Inode {
    /// The result keeps the ID, although a file gets another one when it is restored.
    fn convert(&self) -> current::Inode {
        let Entry { kind, mode, modified } = self.entry;
        let kind = match kind {
            EntryKind::File(file) => current::EntryKind::File(file.into()),
            EntryKind::Directory => current::EntryKind::Directory,
        };
        let inode = current::Inode::new(InodeId(self.id), kind, 0);
        current::Inode { mode, modified: modified.into(), ..inode }
    }
}

impl From<FileKey> for piecelog_proto::FileKey {
    fn from(FileKey { group, id }: FileKey) -> Self {
        Self { group: piecelog_proto::GroupId(group), id: piecelog_proto::FileId(id) }
    }
}

impl From<ModificationTime> for current::ModificationTime {
    fn from(ModificationTime { unix_ns, version }: ModificationTime) -> Self {
        Self { unix_ns, version: piecelog_proto::Version(version) }
    }
}

impl From<Owner> for current::Owner {
    fn from(Owner { user_id, group_id }: Owner) -> Self {
        Self { user_id, group_id }
    }
}
