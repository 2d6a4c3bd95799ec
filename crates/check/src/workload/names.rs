//! The actions on the namespace. They use empty files whose paths are never reused.

use futures::future::join;
use piecelog_client::VersionSelector;
use piecelog_proto::namespace::{ChangeOptions, EntryKey, Location, NamespaceChange};
use piecelog_proto::path::StorePath;
use piecelog_proto::publication::NewTag;
use piecelog_proto::{InodeId, Result, format_error};
use rand::Rng;

use super::{Actor, Handle, SEARCH_DEPTH, generate_id};
use crate::{Call, Reply, Selector};

impl Actor<'_> {
    pub(super) fn generate_path(&mut self) -> String {
        format!("{}/name-{:x}", self.session.options.directory, generate_id(&mut self.rng))
    }

    pub(super) async fn record_path_call<T>(
        &self,
        path: &str,
        call: Call,
        future: impl Future<Output = Result<T>>,
    ) -> Result<()> {
        let target = path.to_owned().into();
        self.session.record_call(&target, call, future, |_| Reply::default()).await.map(drop)
    }

    pub(super) async fn change_name(&mut self) -> Result<()> {
        let (client, new_path) = (self.session.client, self.generate_path());
        let author = self.names.get_id().filter(|_| self.rng.random());
        let options = ChangeOptions { author, ..Default::default() };
        match self.own_path.take() {
            None => {
                let location = Location::parse(&new_path)?;
                let change = NamespaceChange::CreateFile { location, exist_ok: false };
                self.record_path_call(
                    &new_path,
                    Call::Create,
                    client.change_namespace_if(change, options),
                )
                .await?
            }
            Some(path) if self.rng.random() => {
                let call = Call::Rename { target: new_path.clone() };
                self.record_path_call(&path, call, client.rename(&path, &new_path, false)).await?;
            }
            Some(path) => {
                let change = NamespaceChange::Remove { location: Location::parse(&path)? };
                let removal = client.change_namespace_if(change, options);
                return self.record_path_call(&path, Call::Remove, removal).await;
            }
        }
        self.own_path = Some(new_path);
        Ok(())
    }

    /// Tags a file during a rename over it, and then restores it from the trash to look for the tag.
    pub(super) async fn rename_over_file(&mut self) -> Result<()> {
        let (client, [source, path]) =
            (self.session.client, [(); 2].map(|()| self.generate_path()));
        client.create(&source, false).await?;
        let handle =
            Handle { file: client.create(&path, false).await?, target: path.clone().into() };
        let tag = NewTag { name: "keep".into(), ..NewTag::default() };
        let (name, delay) = (
            tag.name.clone(),
            self.session.options.mean_pause.mul_f64(self.rng.random::<f64>().powi(3)),
        );
        let add_tag = async {
            tokio::time::sleep(delay).await;
            let call =
                Call::AddTag { name: name.clone(), selector: Selector::Latest, ttl_us: None };
            let future = handle.file.add_tag(tag, VersionSelector::Latest);
            self.session.record_version(&handle, call, future).await
        };
        let rename =
            self.record_path_call(&path, Call::RenameOver, client.rename(&source, &path, true));
        join(rename, add_tag).await.0?;
        let backup_path = format!("{path}.backup");
        let pin_backup = async {
            client.restore_from_trash(&path, Some(&backup_path), None).await?;
            client.pin(&format!("{backup_path}@{name}")).await
        };
        self.record_path_call(&path, Call::LookupBackup { tag: name.clone() }, pin_backup).await?;
        let call = Call::RemoveTag { name: name.clone() };
        self.session.record_version(&handle, call, handle.file.remove_tag(&name)).await
    }

    /// Opens a path that any client has just changed, or is changing.
    pub(super) async fn look_up_name(&mut self) -> Result<()> {
        let prefers_target = self.rng.random();
        let path =
            self.session.recorder.find_recent(SEARCH_DEPTH, |operation| match &operation.call {
                Call::Rename { target } if prefers_target => Some(target.clone()),
                Call::Create | Call::Rename { .. } | Call::Remove => Some(operation.path.clone()),
                _ => None,
            });
        let Some(path) = path else { return Ok(()) };
        if self.rng.random() {
            return self.record_path_call(&path, Call::Lookup, self.walk_cached_path(&path)).await;
        }
        self.record_path_call(&path, Call::Lookup, self.session.client.open(&path)).await
    }

    /// Resolves `path` as a mount does.
    async fn walk_cached_path(&self, path: &str) -> Result<()> {
        let mut id = InodeId::ROOT;
        for name in StorePath::parse(path)?.components() {
            let inode = self.names.find_entry(&EntryKey::new(id, name)).await?;
            id = inode.ok_or_else(|| format_error!(NotFound, "{path:?} does not exist"))?.id;
        }
        Ok(())
    }
}
