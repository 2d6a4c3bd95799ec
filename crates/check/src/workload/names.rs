//! The actions on the namespace. They use empty files whose paths are never reused.

use piecelog_proto::Result;
use rand::Rng;

use super::{Actor, SEARCH_DEPTH, generate_id};
use crate::{Call, Reply};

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
        match self.own_path.take() {
            None => {
                self.record_path_call(&new_path, Call::Create, client.create(&new_path, false))
                    .await?
            }
            Some(path) if self.rng.random() => {
                let call = Call::Rename { target: new_path.clone() };
                self.record_path_call(&path, call, client.rename(&path, &new_path, false)).await?;
            }
            Some(path) => {
                return self.record_path_call(&path, Call::Remove, client.remove(&path)).await;
            }
        }
        self.own_path = Some(new_path);
        Ok(())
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
        self.record_path_call(&path, Call::Lookup, self.session.client.open(&path)).await
    }
}
