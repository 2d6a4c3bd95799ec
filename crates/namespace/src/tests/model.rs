//! Compares the namespace with a map from paths to inodes, under seeded changes and holds.

use std::collections::BTreeSet;

use piecelog_proto::codec;
use piecelog_proto::namespace::{EntryKey, InodeChange, WatchResult};
use piecelog_proto::path::{StorePath, TEMPORARY_NAME_PREFIX};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
struct ModelInode {
    /// `None` until the namespace has shown it.
    id: Option<InodeId>,
    is_directory: bool,
    mode: u16,
}

const DIRECTORY: ModelInode = ModelInode { id: None, is_directory: true, mode: 0o755 };
const FILE: ModelInode = ModelInode { id: None, is_directory: false, mode: 0o644 };

/// The root directory has the empty path.
#[derive(Clone, Debug, PartialEq)]
struct Model(BTreeMap<String, ModelInode>);

impl Model {
    fn find_inode(&self, path: &str) -> Result<Option<ModelInode>, ErrorKind> {
        let mut ancestors = path.match_indices('/').filter_map(|(end, _)| self.0.get(&path[..end]));
        match ancestors.all(|ancestor| ancestor.is_directory) {
            true => Ok(self.0.get(path).copied()),
            false => Err(ErrorKind::NotADirectory),
        }
    }

    fn get_inode(&self, path: &str) -> Result<ModelInode, ErrorKind> {
        self.find_inode(path)?.ok_or(ErrorKind::NotFound)
    }

    fn list_descendants(&self, path: &str) -> Vec<String> {
        self.0.keys().filter(|other| other.starts_with(&format!("{path}/"))).cloned().collect()
    }

    fn insert_inode(&mut self, path: &str, inode: ModelInode) {
        for (end, _) in path.match_indices('/') {
            self.0.entry(path[..end].into()).or_insert(DIRECTORY);
        }
        self.0.insert(path.into(), inode);
    }

    fn create_inode(&mut self, path: &str, inode: ModelInode) -> Result<(), ErrorKind> {
        if self.find_inode(path)?.is_some() {
            return Err(ErrorKind::AlreadyExists);
        }
        self.insert_inode(path, inode);
        Ok(())
    }

    fn remove_inode(&mut self, path: &str) -> Result<(), ErrorKind> {
        match self.get_inode(path)? {
            _ if path.is_empty() => Err(ErrorKind::InvalidArgument),
            _ if !self.list_descendants(path).is_empty() => Err(ErrorKind::DirectoryNotEmpty),
            _ => self.0.remove(path).map(drop).ok_or(ErrorKind::NotFound),
        }
    }

    fn rename_inode(&mut self, source: &str, target: &str, replace: bool) -> Result<(), ErrorKind> {
        let moved = self.get_inode(source)?;
        match self.find_inode(target)?.map(|replaced| replaced.is_directory) {
            Some(_) if !replace => return Err(ErrorKind::AlreadyExists),
            _ if source == target => return Ok(()),
            _ if target.starts_with(&format!("{source}/")) => {
                return Err(ErrorKind::InvalidArgument);
            }
            Some(true) if !moved.is_directory => return Err(ErrorKind::IsADirectory),
            Some(false) if moved.is_directory => return Err(ErrorKind::NotADirectory),
            _ if !self.list_descendants(target).is_empty() => {
                return Err(ErrorKind::DirectoryNotEmpty);
            }
            _ => {}
        }
        for path in [source.to_owned()].into_iter().chain(self.list_descendants(source)) {
            let inode = self.0.remove(&path).unwrap();
            self.insert_inode(&format!("{target}{}", &path[source.len()..]), inode);
        }
        Ok(())
    }

    /// Returns a path, and a location for it that starts at any of its existing ancestors or itself.
    fn generate_location(&self, rng: &mut SmallRng) -> (String, Location) {
        let temporary_name = format!("/{TEMPORARY_NAME_PREFIX}{}", "0".repeat(36));
        let suffix = *["", "", "", "/a", "/b", "/a/b", &temporary_name].choose(rng).unwrap();
        let path = format!("{}{suffix}", self.0.keys().choose(rng).unwrap());
        let ends = path.match_indices('/').map(|(end, _)| end).chain([path.len()]);
        let end = ends.filter(|&end| self.0.contains_key(&path[..end])).choose(rng).unwrap();
        let relative_path = StorePath::parse(&format!("/{}", &path[end..])).unwrap();
        let location = Location { base: self.0[&path[..end]].id.unwrap(), ..relative_path.into() };
        (path, location)
    }

    /// Applies a random change, and returns it with its result.
    fn generate_change(&mut self, rng: &mut SmallRng) -> (NamespaceChange, Result<(), ErrorKind>) {
        let ((path, location), exist_ok) = (self.generate_location(rng), false);
        match rng.random_range(0..10) {
            0..2 => {
                (NamespaceChange::CreateFile { location, exist_ok }, self.create_inode(&path, FILE))
            }
            2..4 => (
                NamespaceChange::CreateDirectory { location, exist_ok },
                self.create_inode(&path, DIRECTORY),
            ),
            4..7 => {
                let ((target_path, target), replace) = (self.generate_location(rng), rng.random());
                let result = self.rename_inode(&path, &target_path, replace);
                (NamespaceChange::Rename { source: location, target, replace }, result)
            }
            7..9 => (NamespaceChange::Remove { location }, self.remove_inode(&path)),
            _ => {
                let mode = rng.random_range(0..0o777);
                let result = self.get_inode(&path);
                let result =
                    result.map(|inode| self.insert_inode(&path, ModelInode { mode, ..inode }));
                let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
                (NamespaceChange::SetAttributes { location, changes }, result)
            }
        }
    }

    /// Also adopts the IDs of new inodes, which must not be in `used_ids`.
    fn check_tree(&mut self, tree: &DirectoryTree, used_ids: &mut BTreeSet<InodeId>) {
        for (path, expected) in &mut self.0 {
            let inode = tree.get_inode(&parse_path(&format!("/{path}"))).unwrap();
            assert_eq!(expected.id.is_none(), used_ids.insert(inode.id), "{path}");
            expected.id.get_or_insert(inode.id);
            let Inode { id, mode, link_count, .. } = inode;
            let actual = ModelInode { id: Some(id), is_directory: inode.is_directory(), mode };
            assert_eq!((actual, link_count), (*expected, 1), "{path}");
            assert_eq!(tree.find_path(id).map_or(String::new(), |path| path.to_string()), *path);
        }
        assert_eq!(tree.iter_subtree(InodeId::ROOT).count() + 1, self.0.len());
        let temporary_files =
            self.0.iter().filter(|(path, inode)| !inode.is_directory && path.ends_with('0'));
        let listed_files = tree.list_temporary_files().into_iter();
        assert_eq!(
            BTreeSet::from_iter(listed_files.map(|(file, _)| Some(file.id.into()))),
            temporary_files.map(|(_, inode)| inode.id).collect()
        );
    }
}

/// A copy of the entries and of the revisions of the inodes, built only from the feed.
struct Mirror {
    entries: BTreeMap<EntryKey, InodeId>,
    inode_revisions: BTreeMap<InodeId, u64>,
    revision: u64,
}

impl Mirror {
    fn follow_feed(&mut self, tree: &DirectoryTree, max_count: usize) {
        while self.revision < tree.get_revision() {
            let WatchResult::Events { events, revision } =
                tree.list_events(self.revision, max_count)
            else {
                panic!("the mirror fell behind at revision {}", self.revision)
            };
            for event in events {
                assert!((self.revision + 1..=revision).contains(&event.revision), "{event:?}");
                let (source, target) = match event.change {
                    InodeChange::Linked(entry) => (None, Some(entry)),
                    InodeChange::Unlinked(entry) => (Some(entry), None),
                    InodeChange::Moved { source, target } => (Some(source), Some(target)),
                    InodeChange::AttributesSet => (None, None),
                };
                let directories = source.iter().chain(&target).map(|entry| entry.directory);
                let changed_ids = directories.chain([event.inode]);
                self.inode_revisions.extend(changed_ids.map(|id| (id, event.revision)));
                if let Some(entry) = source {
                    assert_eq!(self.entries.remove(&entry), Some(event.inode));
                }
                if let Some(entry) = target {
                    assert_eq!(self.entries.insert(entry, event.inode), None);
                }
            }
            self.revision = revision;
        }
        let entries =
            tree.iter_subtree(InodeId::ROOT).map(|(key, inode, _)| (key.clone(), inode.id));
        assert_eq!(self.entries, entries.collect());
        for (_, inode, _) in tree.iter_subtree(InodeId::ROOT) {
            assert_eq!(self.inode_revisions[&inode.id], inode.revision);
        }
    }
}

pub(super) fn copy_through_snapshot(namespace: &Namespace) -> Namespace {
    let mut state = namespace.clone();
    let chunks = state.take_chunks();
    let mut restored: Namespace = codec::decode(&codec::encode(&state)).unwrap();
    chunks.for_each(|chunk| restored.restore_chunk(codec::decode(&codec::encode(&chunk)).unwrap()));
    assert_eq!(restored.validate_snapshot(), Ok(()));
    restored
}

/// Deletes each removed file that is not held, or restores it from the trash, also in `model`.
fn decide_removed_files(fixture: &mut Fixture, model: &mut Model, old: &Model, rng: &mut SmallRng) {
    for file in fixture.list_deletions() {
        let old_entry = old.0.iter().find(|(_, inode)| inode.id == Some(file.id.into()));
        let kept_entry = old_entry.filter(|_| rng.random_ratio(1, 4));
        fixture.finish_deletion(file, kept_entry.is_some());
        if let Some((_, &inode)) = kept_entry {
            let path = format!("/{}-restored", fixture.last_request_id);
            fixture
                .apply_change(NamespaceChange::RestoreFile { file, target: parse_path(&path) })
                .unwrap();
            model.create_inode(&path, inode).unwrap();
        }
    }
}

#[test]
fn the_tree_and_its_feed_agree_with_a_map_of_paths() {
    for seed in 0..100 {
        let (rng, mut fixture) = (&mut SmallRng::seed_from_u64(seed), Fixture::new());
        let (mut model, mut used_ids) =
            (Model([(String::new(), DIRECTORY)].into()), BTreeSet::new());
        model.check_tree(&fixture.namespace.tree, &mut used_ids);
        let revision = fixture.namespace.tree.get_revision();
        let mut mirror = Mirror { entries: [].into(), inode_revisions: [].into(), revision };
        let mut held_files = Vec::new();
        for step in 0..400 {
            let (old_model, old_tree) = (model.clone(), fixture.namespace.tree.clone());
            let (change, expected) = model.generate_change(rng);
            let result = fixture.apply_change(change.clone()).map(drop);
            assert_eq!(result, expected, "seed {seed}: {change:?}");
            assert!(
                result.is_ok() || fixture.namespace.tree == old_tree,
                "seed {seed}: {change:?}"
            );
            decide_removed_files(&mut fixture, &mut model, &old_model, rng);
            let tree = &fixture.namespace.tree;
            model.check_tree(tree, &mut used_ids);

            // A file without a path keeps its inode exactly while it is held.
            let inodes = || tree.iter_inodes().map(|record| record.inode);
            let unlinked_ids = inodes().filter(|inode| inode.link_count == 0).map(|inode| inode.id);
            let held_ids = held_files.iter().map(|file: &FileKey| file.id.into());
            assert!(unlinked_ids.eq(held_ids.filter(|&id| tree.find_path(id).is_none())));

            // Each file that has survived the change of its path has a later rename in its group.
            for file in inodes().filter_map(|inode| inode.get_file()) {
                let old_path = old_tree.find_path(file.id.into());
                if old_path.is_some() && old_path != tree.find_path(file.id.into()) {
                    let revision = fixture.namespace.renames.get_revision(file.group);
                    assert!(revision > old_tree.get_revision(), "seed {seed}: {change:?}");
                    if let Some(path) = tree.find_path(file.id.into()) {
                        let path_revision = tree.look_up(&path.into()).unwrap().rename_revision;
                        assert!((old_tree.get_revision() + 1..=revision).contains(&path_revision));
                    }
                }
            }
            if rng.random_ratio(1, 10) {
                mirror.follow_feed(tree, rng.random_range(1..5));
                let files = inodes().filter_map(|inode| inode.get_file());
                held_files = files.filter(|_| rng.random()).collect();
                let hold = HoldFiles {
                    holder: 1,
                    revision: step,
                    files: held_files.clone(),
                    ..Default::default()
                };
                fixture.apply_command(NamespaceCommand::HoldFiles(hold));
                assert_eq!(copy_through_snapshot(&fixture.namespace), fixture.namespace);
            }
        }
    }
}

#[test]
fn a_reader_of_the_feed_falls_behind_rather_than_miss_an_event() {
    let mut fixture = Fixture::new();
    let first_revision = fixture.namespace.tree.get_revision();
    fixture.apply_change(build_create_directory("/a/b")).unwrap();
    for _ in 2..MAX_EVENT_COUNT {
        fixture.apply_change(build_set_mode("/a", 0o700)).unwrap();
    }
    let count_events = |fixture: &Fixture, revision| {
        let tree = &fixture.namespace.tree;
        match tree.list_events(revision, MAX_EVENT_COUNT) {
            WatchResult::Events { events, .. } => Some(events.len()),
            WatchResult::FellBehind { revision } => {
                assert_eq!(revision, tree.get_revision());
                None
            }
        }
    };
    assert_eq!(count_events(&fixture, first_revision), Some(MAX_EVENT_COUNT));
    // This discards only one of the two events of the first change.
    fixture.apply_change(build_set_mode("/a", 0o700)).unwrap();
    let last_revision = fixture.namespace.tree.get_revision();
    let revisions = [0, first_revision, first_revision + 1, last_revision, last_revision + 1];
    assert_eq!(
        revisions.map(|revision| count_events(&fixture, revision)),
        [None, None, Some(MAX_EVENT_COUNT - 1), Some(0), None]
    );
    let last_id = fixture.get_inode("/a/b").id;
    fixture.namespace.skip_changes(1000, &fixture.map, 4);
    let revisions = [last_revision, last_revision + 999, last_revision + 1000];
    assert_eq!(revisions.map(|revision| count_events(&fixture, revision)), [None, None, Some(0)]);
    fixture.apply_change(build_create_directory("/c")).unwrap();
    assert!(fixture.get_inode("/c").id.0 > last_id.0 + 1000);
}

#[test]
fn a_name_in_a_directory_keeps_its_path_within_the_limit() {
    let mut fixture = Fixture::new();
    let path = format!("/{}", "d".repeat(199)).repeat(20);
    fixture.apply_change(build_create_directory(&path)).unwrap();
    let directory = fixture.get_inode(&path).id;
    for (length, expected) in [(96, Err(ErrorKind::InvalidArgument)), (95, Ok(()))] {
        let source = fixture.create_file(&format!("/{length}")).id;
        let [location, target] = ["a", "b"]
            .map(|letter| Location::from_name(directory, &letter.repeat(length)).unwrap());
        for change in [
            NamespaceChange::CreateFile { location, exist_ok: false },
            NamespaceChange::Rename { source: InodeId::from(source).into(), target, replace: true },
        ] {
            assert_eq!(fixture.apply_change(change).map(drop), expected);
        }
    }
}

#[test]
fn a_removed_inode_gets_no_entry_and_no_children() {
    let mut fixture = Fixture::new();
    let (file, directory) = (fixture.create_file("/run/held"), fixture.get_inode("/run").id);
    fixture.create_file("/other");
    let hold = HoldFiles { holder: 1, revision: 1, files: vec![file], ..Default::default() };
    fixture.apply_command(NamespaceCommand::HoldFiles(hold));
    let location = Location::from_name(directory, "new").unwrap();
    let creation =
        fixture.create_request(NamespaceChange::CreateFile { location, exist_ok: false });
    fixture.begin_creation(&creation);
    for path in ["/run/held", "/run"] {
        fixture.apply_change(build_remove(path)).unwrap();
    }
    assert_eq!(fixture.complete_request(&creation), Err(ErrorKind::NotFound));
    let (held, other) = (Location::from(InodeId::from(file.id)), parse_path("/other"));
    for change in [
        NamespaceChange::Remove { location: held.clone() },
        NamespaceChange::Rename { source: held.clone(), target: other.clone(), replace: true },
        NamespaceChange::Rename { source: other, target: held, replace: true },
    ] {
        assert_eq!(fixture.apply_change(change), Err(ErrorKind::NotFound));
    }
}
