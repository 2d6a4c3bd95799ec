//! Builds a directory beside its target, and publishes it with one rename.
//!
//! A temporary file with a writer lock keeps the staging directory. The root group removes the
//! directory only after that file, and the rename requires the file, so it never publishes a remainder.

use piecelog_proto::log::locks::{LockKind, LockMode};
use piecelog_proto::namespace::{
    ChangeOptions, ExpectedEntry, Location, NamespaceChange, Precondition, WRITER_LOCK_RANGE,
};
use piecelog_proto::path::{STAGING_DIRECTORY_SUFFIX, format_temporary_name};
use piecelog_proto::{Error, ErrorKind, Result, format_error};

use super::live_tree::ignore_absence;
use crate::client::get_file_key;
use crate::{Client, LockHolder, RangeRequest};

/// Dropping it releases the lock, after which the root group removes what is left.
struct Staging<'a> {
    client: &'a Client,
    lock_file: Precondition,
    holder: LockHolder,
    directory: Location,
}

impl Client {
    /// Lets `build` create a directory at a location, and renames that to `target`, which must not
    /// exist. Only the rename can have an unknown outcome.
    pub(super) async fn publish_directory<F: Future<Output = Result<()>>>(
        &self,
        target: Location,
        build: impl FnOnce(Location) -> F,
    ) -> Result<()> {
        if ignore_absence(self.send_lookup(&target.to_last_entry(), None).await)?.is_some() {
            return Err(format_error!(AlreadyExists, "{target} already exists"));
        }
        let staging = Staging::create(self, &target).await.map_err(describe_unpublished_change)?;
        let result = match build(staging.directory.clone()).await {
            Ok(()) => staging.rename_directory(target).await,
            Err(error) => Err(describe_unpublished_change(error)),
        };
        let error_kind = result.as_ref().err().map(|error| error.kind);
        if !matches!(error_kind, Some(ErrorKind::Unavailable | ErrorKind::OutcomeUnknown)) {
            // The root group completes a removal that fails here.
            let _ = staging.remove_entries(result.is_ok()).await;
        }
        result
    }
}

impl<'a> Staging<'a> {
    async fn create(client: &'a Client, target: &Location) -> Result<Self> {
        let name = format_temporary_name(client.generate_request_id());
        let (parent_path, _) = target.path.as_str().rsplit_once('/').expect("the path is absolute");
        let location = Location::parse(&format!("{parent_path}/{name}"))?;
        let change = NamespaceChange::CreateFile { location: location.clone(), exist_ok: false };
        let options = ChangeOptions { creation_mode: Some(0o600), ..Default::default() };
        let inode = client.change_namespace_if(change, options).await?;
        let parent = client.send_lookup(&inode.id.into(), None).await?.parent;
        let parent = parent.ok_or_else(|| format_error!(Conflict, "{location} was removed"))?;
        let file = client.attach_file(get_file_key(&location, inode)?, 0);
        let (location, expected) =
            (Location::from_name(parent, &name)?, ExpectedEntry::Inode(inode.id));
        let staging = Self {
            client,
            lock_file: Precondition { location, expected },
            holder: LockHolder::new(&file, LockKind::Fcntl),
            directory: Location::from_name(parent, &format!("{name}{STAGING_DIRECTORY_SUFFIX}"))?,
        };
        let (range, mode) = (WRITER_LOCK_RANGE, LockMode::Shared);
        let request = RangeRequest { range, mode, process_id: 0, is_ofd_wait: false };
        staging.holder.acquire_range(request, std::future::ready(())).await?;
        Ok(staging)
    }

    async fn rename_directory(&self, target: Location) -> Result<()> {
        let change =
            NamespaceChange::Rename { source: self.directory.clone(), target, replace: false };
        let options =
            ChangeOptions { preconditions: vec![self.lock_file.clone()], ..Default::default() };
        self.client.change_namespace_if(change, options).await.map(drop)
    }

    async fn remove_entries(&self, is_published: bool) -> Result<()> {
        let change = NamespaceChange::Remove { location: self.lock_file.location.clone() };
        ignore_absence(self.client.change_namespace(change).await)?;
        if !is_published {
            let change = NamespaceChange::RemoveTree { location: self.directory.clone() };
            self.client.change_namespace(change).await?;
        }
        Ok(())
    }
}

impl Drop for Staging<'_> {
    fn drop(&mut self) {
        let holder = self.holder.clone();
        let release = async move { holder.release_range(WRITER_LOCK_RANGE).await };
        self.client.session.environment.spawn(release).detach();
    }
}

/// Whatever a change of the staging directory has done, the target is unchanged.
fn describe_unpublished_change(error: Error) -> Error {
    let kind =
        if error.kind == ErrorKind::OutcomeUnknown { ErrorKind::Unavailable } else { error.kind };
    Error::new(kind, format!("the tree was not cloned: {error}"))
}
