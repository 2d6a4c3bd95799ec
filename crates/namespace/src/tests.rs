mod attributes;
mod directory_tags;
mod extreme_values;
mod links;
mod model;
mod replaced_files;
mod spare_files;
mod tree_removals;

use piecelog_controller::example_maps::create_map;
use piecelog_proto::namespace::{
    AttributeChanges, ChangeOptions, ExpectedEntry, ListDirectory, NamespaceChange, Precondition,
};
use piecelog_proto::{ErrorKind, Version, format_error};

use super::*;

struct Fixture {
    namespace: Namespace,
    map: ClusterMap,
    feature_level: u32,
    last_request_id: u128,
    /// Sent with every request.
    options: ChangeOptions,
}

impl Fixture {
    fn new() -> Self {
        Self {
            namespace: Namespace::new(8, 0),
            map: create_map(3, 3),
            feature_level: piecelog_proto::FORMAT_VERSION,
            last_request_id: 0,
            options: ChangeOptions::default(),
        }
    }

    fn create_request(&mut self, change: NamespaceChange) -> ChangeNamespace {
        self.last_request_id += 1;
        ChangeNamespace {
            request_id: self.last_request_id,
            known_result_count: self.namespace.results.get_total_count(),
            change,
            options: ChangeOptions::default(),
            leases: Vec::new(),
        }
    }

    fn apply_command(&mut self, command: NamespaceCommand) {
        self.namespace.apply(command, &self.map, self.feature_level).unwrap();
    }

    fn send_request(&mut self, request: &ChangeNamespace) -> Result<ChangeProgress, RpcError> {
        let request = ChangeNamespace { options: self.options.clone(), ..request.clone() };
        match self.send_command(&request, RecordedRevisions::new())? {
            ChangeProgress::Announced { .. } => self.send_command(&request, self.record_renames()),
            progress => Ok(progress),
        }
    }

    fn send_command(
        &mut self,
        request: &ChangeNamespace,
        recorded_revisions: RecordedRevisions,
    ) -> Result<ChangeProgress, RpcError> {
        let request = request.clone().into();
        let command = NamespaceCommand::Change { request, unix_ms: 1, recorded_revisions };
        Ok(self.namespace.apply(command, &self.map, self.feature_level)?.unwrap())
    }

    fn record_renames(&self) -> RecordedRevisions {
        let groups = self.map.list_log_groups();
        groups.map(|group| (group, self.namespace.renames.get_revision(group))).collect()
    }

    fn finish_creation(&mut self, file: FileKey, result: Result<()>) {
        self.apply_command(NamespaceCommand::FinishCreation { file, result, unix_ms: 1 });
    }

    fn get_inode(&self, path: &str) -> Inode {
        self.namespace.tree.get_inode(&parse_path(path)).unwrap()
    }

    fn begin_creation(&mut self, request: &ChangeNamespace) -> FileKey {
        match self.send_request(request) {
            Ok(ChangeProgress::Pending { file }) => file,
            progress => panic!("expected a pending creation, got {progress:?}"),
        }
    }

    /// Completes `request` as if every log group answered at once.
    fn complete_request(&mut self, request: &ChangeNamespace) -> Result<EntryKind, ErrorKind> {
        loop {
            match self.send_request(request) {
                Ok(ChangeProgress::Applied(applied)) => {
                    if let Some(file) = applied.unlinked_file
                        && let Some(request) = self.namespace.build_release_request(file)
                        && self.namespace.caches.is_empty()
                    {
                        let is_kept = Some(request.keeps_untagged);
                        self.apply_command(NamespaceCommand::FinishRelease { file, is_kept });
                    }
                    return Ok(applied.inode.kind);
                }
                Ok(ChangeProgress::Pending { file }) => {
                    self.finish_creation(file, Ok(()));
                    // Below feature level 4, a repetition does not get the result.
                    if self.feature_level < 4 {
                        return Ok(EntryKind::File(file));
                    }
                    if let Some(&Intent::Restore(Restoration { revision, .. })) =
                        self.namespace.find_intent(file)
                    {
                        let result = Ok(());
                        self.apply_command(NamespaceCommand::FinishRestoration {
                            file,
                            revision,
                            result,
                            unix_ms: 1,
                        });
                    }
                }
                Err(RpcError::Failed(error)) => return Err(error.kind),
                result => panic!("unexpected result {result:?}"),
            }
        }
    }

    fn apply_change(&mut self, change: NamespaceChange) -> Result<EntryKind, ErrorKind> {
        let request = self.create_request(change);
        self.complete_request(&request)
    }

    fn create_file(&mut self, path: &str) -> FileKey {
        match self.apply_change(build_create(path, false)) {
            Ok(EntryKind::File(file)) => file,
            result => panic!("expected a file, got {result:?}"),
        }
    }

    fn get_kind(&self, path: &str) -> Result<EntryKind, ErrorKind> {
        let entry = self.namespace.tree.get_inode(&parse_path(path));
        entry.map(|entry| entry.kind).map_err(|error| error.kind)
    }

    fn set_precondition(&mut self, path: &str, expected: ExpectedEntry) {
        self.options.preconditions = vec![Precondition { location: parse_path(path), expected }];
    }

    fn identify_directory(&self, path: &str) -> ExpectedEntry {
        ExpectedEntry::Inode(self.get_inode(path).id)
    }

    /// Applies the `change` of another client, which has no options.
    fn apply_concurrent_change(&mut self, change: NamespaceChange) {
        let options = std::mem::take(&mut self.options);
        self.apply_change(change).unwrap();
        self.options = options;
    }

    /// Answers the intent that deletes `file`, as if the file had a tag or none.
    fn finish_deletion(&mut self, file: FileKey, has_tag: bool) {
        self.apply_command(match self.namespace.intents[&file] {
            Intent::Trash(request) => NamespaceCommand::FinishTrashing {
                request,
                is_kept: has_tag || request.keeps_untagged,
            },
            _ => NamespaceCommand::FinishDeletion { file },
        });
    }

    fn list_deletions(&self) -> Vec<FileKey> {
        let deletions = self
            .namespace
            .intents
            .iter()
            .filter(|(_, intent)| matches!(intent, Intent::Delete { .. } | Intent::Trash(_)));
        deletions.map(|(&file, _)| file).collect()
    }
}

fn parse_path(path: &str) -> Location {
    Location::parse(path).unwrap()
}

fn build_create(path: &str, exist_ok: bool) -> NamespaceChange {
    NamespaceChange::CreateFile { location: parse_path(path), exist_ok }
}

fn build_rename(source: &str, target: &str, replace: bool) -> NamespaceChange {
    NamespaceChange::Rename { source: parse_path(source), target: parse_path(target), replace }
}

fn build_remove(path: &str) -> NamespaceChange {
    NamespaceChange::Remove { location: parse_path(path) }
}

fn build_create_directory(path: &str) -> NamespaceChange {
    NamespaceChange::CreateDirectory { location: parse_path(path), exist_ok: false }
}

fn build_set_mode(path: &str, mode: u16) -> NamespaceChange {
    let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
    NamespaceChange::SetAttributes { location: parse_path(path), changes }
}

#[test]
fn a_path_appears_only_once_its_history_exists() {
    let mut fixture = Fixture::new();
    let requests =
        [false, true, false].map(|exist_ok| fixture.create_request(build_create("/a/b", exist_ok)));
    let file = fixture.begin_creation(&requests[0]);
    assert_eq!(requests.each_ref().map(|request| fixture.begin_creation(request)), [file; 3]);
    assert_eq!(fixture.get_kind("/a"), Err(ErrorKind::NotFound));
    let expected = Ok(EntryKind::File(file));
    assert_eq!(
        requests.map(|request| fixture.complete_request(&request)),
        [expected, expected, Err(ErrorKind::AlreadyExists)]
    );
    assert!(fixture.namespace.intents.is_empty());
}

#[test]
fn a_creation_that_fails_or_loses_its_path_deletes_its_history() {
    let mut fixture = Fixture::new();
    let source = fixture.create_file("/source");
    let target = parse_path("/clone");
    let request =
        fixture.create_request(NamespaceChange::CloneFile { source, version: Version(1), target });
    let clone = fixture.begin_creation(&request);
    assert_eq!(clone.group, source.group);
    fixture.finish_creation(clone, Err(format_error!(VersionExpired, "expired")));
    assert_eq!(fixture.complete_request(&request), Err(ErrorKind::VersionExpired));

    let request = fixture.create_request(build_create("/target", false));
    let displaced = fixture.begin_creation(&request);
    fixture.apply_change(build_rename("/source", "/target", false)).unwrap();
    assert_eq!(fixture.complete_request(&request), Err(ErrorKind::AlreadyExists));
    assert_eq!(fixture.list_deletions(), [clone, displaced]);
}

#[test]
fn a_retry_returns_the_first_result_until_that_expires() {
    let mut fixture = Fixture::new();
    let first = fixture.create_file("/file");
    let removal = fixture.create_request(build_remove("/file"));
    fixture.complete_request(&removal).unwrap();
    let second = fixture.create_file("/file");
    for index in 0..7 {
        assert_eq!(fixture.complete_request(&removal), Ok(EntryKind::File(first)));
        fixture.create_file(&format!("/other{index}"));
    }
    assert_eq!(fixture.send_request(&removal), Err(RpcError::ResultExpired));
    assert_eq!(fixture.get_kind("/file"), Ok(EntryKind::File(second)));
}

#[test]
fn invalid_changes_leave_the_tree_unchanged() {
    let mut fixture = Fixture::new();
    for path in ["/a/file", "/b/file"] {
        fixture.create_file(path);
    }
    let expected_tree = fixture.namespace.tree.clone();
    for (change, expected) in [
        (build_create("/a/file/x/y", true), ErrorKind::NotADirectory),
        (build_create("/a", true), ErrorKind::IsADirectory),
        (build_create("/", false), ErrorKind::AlreadyExists),
        (build_remove("/"), ErrorKind::InvalidArgument),
        (build_remove("/a"), ErrorKind::DirectoryNotEmpty),
        (build_remove("/c/file"), ErrorKind::NotFound),
        (build_rename("/c", "/d/e", true), ErrorKind::NotFound),
        (build_rename("/a/file", "/b/file", false), ErrorKind::AlreadyExists),
        (build_rename("/a/file", "/b", true), ErrorKind::IsADirectory),
        (build_rename("/a", "/b/file", true), ErrorKind::NotADirectory),
        (build_rename("/a", "/b", true), ErrorKind::DirectoryNotEmpty),
        (build_rename("/a", "/a/x/y", true), ErrorKind::InvalidArgument),
        (build_rename("/", "/x", true), ErrorKind::InvalidArgument),
        (build_set_mode("/a", 0o10000), ErrorKind::InvalidArgument),
    ] {
        assert_eq!(fixture.apply_change(change.clone()), Err(expected), "{change:?}");
        assert_eq!(fixture.namespace.tree, expected_tree);
    }
}

#[test]
fn a_rename_moves_a_subtree_and_deletes_a_replaced_file() {
    let mut fixture = Fixture::new();
    let [moved, replaced] = ["/a/b/moved", "/replaced"].map(|path| fixture.create_file(path));
    let parent = fixture.get_inode("/a/b");
    fixture.apply_change(build_rename("/a", "/x/y", false)).unwrap();
    let tree = &fixture.namespace.tree;
    let child = tree.get_inode(&Location::from_name(parent.id, "moved").unwrap()).unwrap();
    assert_eq!(child.kind, EntryKind::File(moved));
    let paths = [child.id, InodeId(0)].map(|id| tree.find_path(id));
    assert_eq!(paths, [Some(parse_path("/x/y/b/moved").path), None]);
    fixture.apply_change(build_rename("/x/y/b/moved", "/replaced", true)).unwrap();
    fixture.apply_change(build_rename("/replaced", "/replaced", true)).unwrap();
    assert_eq!(fixture.get_kind("/a"), Err(ErrorKind::NotFound));
    assert_eq!(fixture.get_kind("/replaced"), Ok(EntryKind::File(moved)));
    assert_eq!(fixture.list_deletions(), [replaced]);
}

#[test]
fn a_removed_file_is_deleted_when_its_last_hold_ends() {
    let mut fixture = Fixture::new();
    let [removed, kept] = ["/removed", "/kept"].map(|path| fixture.create_file(path));
    let build_hold = |holder, revision, files: &[FileKey]| {
        NamespaceCommand::HoldFiles(HoldFiles {
            holder,
            revision,
            files: files.to_vec(),
            ..Default::default()
        })
    };
    fixture.apply_command(build_hold(1, 5, &[removed, kept]));
    fixture.apply_command(build_hold(2, 5, &[removed]));
    fixture.apply_change(build_remove("/removed")).unwrap();
    fixture.apply_command(NamespaceCommand::ExpireHolder { holder: 1, silent_state: None });
    fixture.apply_command(build_hold(2, 4, &[]));
    assert_eq!(fixture.list_deletions(), []);
    fixture.apply_command(build_hold(2, 6, &[]));
    assert_eq!(fixture.list_deletions(), [removed]);
}

#[test]
fn files_rotate_through_the_groups_and_list_in_pages() {
    let mut fixture = Fixture::new();
    let names: Vec<_> = (0..80).map(|index| format!("{index:03}")).collect();
    for name in &names {
        fixture.create_file(&format!("/directory/{name}"));
    }
    assert_eq!(Vec::from_iter(fixture.namespace.allocated_file_counts.values()), [&10; 8]);
    fixture.create_file("/other/file");
    let (tree, location) = (&fixture.namespace.tree, parse_path("/directory"));
    let mut listed = Vec::<String>::new();
    for has_more in [true, true, true, false] {
        let start_after = listed.last().cloned().unwrap_or_default();
        let page = tree
            .list_directory(&ListDirectory { location: location.clone(), start_after }, 20)
            .unwrap();
        assert_eq!(page.has_more, has_more);
        listed.extend(page.entries.into_iter().map(|(name, _)| name));
    }
    assert_eq!(listed, names);
}

#[test]
fn no_change_applies_to_a_directory_that_took_the_expected_path() {
    let mut fixture = Fixture::new();
    let source = fixture.create_file("/run/data");
    fixture.set_precondition("/run", fixture.identify_directory("/run"));
    fixture.apply_concurrent_change(build_rename("/run", "/previous", false));
    assert_eq!(fixture.apply_change(build_create("/run/new", false)), Err(ErrorKind::Conflict));
    fixture.apply_concurrent_change(build_create("/run/data", false));
    let expected_tree = fixture.namespace.tree.clone();
    for change in [
        build_create("/run/new", false),
        build_create("/run/data", true),
        build_create_directory("/run/new"),
        build_remove("/run/data"),
        build_rename("/run/data", "/moved", true),
        build_set_mode("/run", 0o700),
        NamespaceChange::CloneFile { source, version: Version(0), target: parse_path("/run/new") },
    ] {
        assert_eq!(fixture.apply_change(change.clone()), Err(ErrorKind::Conflict), "{change:?}");
        assert_eq!(fixture.namespace.tree, expected_tree);
        assert!(fixture.namespace.intents.is_empty());
    }
}

#[test]
fn a_failed_precondition_reports_its_cause() {
    let mut fixture = Fixture::new();
    let [moved, held, removed] =
        ["/a/moved", "/a/file", "/removed"].map(|path| fixture.create_file(path));
    let hold = HoldFiles { holder: 1, revision: 1, files: vec![moved, held], ..Default::default() };
    fixture.apply_command(NamespaceCommand::HoldFiles(hold));
    fixture.apply_concurrent_change(build_rename("/a/moved", "/a/file", true));
    fixture.apply_concurrent_change(build_remove("/removed"));
    for (path, entry, expected) in [
        ("/a", ExpectedEntry::AnyFile, Err(ErrorKind::IsADirectory)),
        ("/a/file", ExpectedEntry::AnyDirectory, Err(ErrorKind::NotADirectory)),
        ("/a/moved", ExpectedEntry::AnyFile, Err(ErrorKind::NotFound)),
        ("/a/moved", ExpectedEntry::Inode(moved.id.into()), Err(ErrorKind::Conflict)),
        ("/a/file", ExpectedEntry::Inode(held.id.into()), Err(ErrorKind::Conflict)),
        ("/a/file", ExpectedEntry::Inode(removed.id.into()), Err(ErrorKind::Conflict)),
        ("/a/file", ExpectedEntry::Inode(moved.id.into()), Ok(EntryKind::File(moved))),
        ("/a", ExpectedEntry::AnyDirectory, Ok(EntryKind::Directory)),
    ] {
        fixture.set_precondition(path, entry);
        assert_eq!(fixture.apply_change(build_remove(path)), expected, "{path} {entry:?}");
    }
}

#[test]
fn the_preconditions_of_a_creation_apply_when_it_links_the_path() {
    for is_moved_back in [false, true] {
        let mut fixture = Fixture::new();
        fixture.apply_concurrent_change(build_create_directory("/run"));
        fixture.set_precondition("/run", fixture.identify_directory("/run"));
        let request = fixture.create_request(build_create("/run/data", false));
        let file = fixture.begin_creation(&request);
        fixture.apply_concurrent_change(build_rename("/run", "/previous", false));
        fixture.apply_concurrent_change(build_create_directory("/run"));
        assert_eq!(fixture.begin_creation(&request), file);
        let (expected, expected_deletions) = if is_moved_back {
            fixture.apply_concurrent_change(build_rename("/previous", "/run", true));
            (Ok(EntryKind::File(file)), vec![])
        } else {
            (Err(ErrorKind::Conflict), vec![file])
        };
        assert_eq!(fixture.complete_request(&request), expected);
        assert_eq!(fixture.get_kind("/run/data").ok(), expected.ok());
        assert_eq!(fixture.list_deletions(), expected_deletions);
    }
}

#[test]
fn a_retry_succeeds_although_its_precondition_no_longer_holds() {
    let mut fixture = Fixture::new();
    let file = fixture.create_file("/run/data");
    fixture.set_precondition("/run", fixture.identify_directory("/run"));
    let request = fixture.create_request(build_remove("/run/data"));
    fixture.complete_request(&request).unwrap();
    fixture.apply_concurrent_change(build_remove("/run"));
    assert_eq!(fixture.complete_request(&request), Ok(EntryKind::File(file)));
}

#[test]
fn the_creation_mode_applies_only_to_the_new_entry() {
    let mut fixture = Fixture::new();
    fixture.create_file("/existing");
    fixture.options.creation_mode = Some(0o700);
    fixture.create_file("/parent/file");
    fixture.apply_change(build_create_directory("/directory")).unwrap();
    fixture.apply_change(build_create("/existing", true)).unwrap();
    let modes = ["/parent/file", "/directory", "/parent", "/existing"]
        .map(|path| fixture.namespace.tree.get_inode(&parse_path(path)).unwrap().mode);
    assert_eq!(modes, [0o700, 0o700, 0o755, 0o644]);
    fixture.options.creation_mode = Some(0o10000);
    assert_eq!(fixture.apply_change(build_create("/new", false)), Err(ErrorKind::InvalidArgument));
}

#[test]
fn new_files_avoid_a_group_without_a_majority_of_its_voters() {
    let mut fixture = Fixture { map: create_map(9, 9), ..Fixture::new() };
    let hosts = fixture.map.raft_groups.get_mut(&GroupId(1)).unwrap();
    let learner = fixture.map.nodes.keys().find(|node| !hosts.contains(node)).unwrap();
    hosts.push(*learner);
    for host in &hosts[..2] {
        fixture.map.nodes.get_mut(host).unwrap().is_up = false;
    }
    for index in 0..fixture.map.raft_groups.len() {
        assert_ne!(fixture.create_file(&format!("/{index}")).group, GroupId(1));
    }
}

#[test]
fn the_intents_of_a_recovered_root_group_prevail_over_its_lost_commands() {
    let mut fixture = Fixture::new();
    let [removed, restored] = ["/removed", "/restored"].map(|path| fixture.create_file(path));
    for path in ["/removed", "/restored"] {
        fixture.apply_change(build_remove(path)).unwrap();
    }
    fixture.finish_deletion(restored, true);
    let restoration = NamespaceChange::RestoreFile { file: restored, target: parse_path("/back") };
    let [_, created] = [restoration, build_create("/created", false)].map(|change| {
        let request = fixture.create_request(change);
        fixture.begin_creation(&request)
    });
    let last_lost_revision = fixture.namespace.tree.get_revision() + 999;
    fixture.namespace.skip_changes(1000, &fixture.map, 5);

    let intents = &fixture.namespace.intents;
    assert!(
        matches!(intents[&removed], Intent::Trash(request) if request.revision > last_lost_revision)
    );
    assert!(
        matches!(&intents[&restored], Intent::Restore(intent) if intent.revision > last_lost_revision)
    );
    assert_eq!(intents.get(&created), None);
    assert!(fixture.namespace.find_unknown_files(created.group).unwrap().contains(&created.id));
    assert_ne!(fixture.create_file("/created"), created);
}
