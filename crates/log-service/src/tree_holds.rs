//! The requests with which the root group holds and releases the versions of directory tags.

use std::sync::Arc;

use futures::future::try_join_all;
use piecelog_history::Command;
use piecelog_proto::directory_tags::{
    EndTrees, HoldVersions, ListHoldingTrees, MAX_HOLDS_PER_COMMAND, TaggedContent,
};
use piecelog_proto::log::delegations::RecallDelegation;
use piecelog_proto::{FileKey, RpcError, Version, require};

use super::delegations::recall_delegation;
use super::{GroupRoutes, LogGroup};

impl GroupRoutes<'_> {
    pub(super) fn add_tree_requests(&mut self) {
        self.add_async_handler(hold_versions, |request| request.group);
        self.add_async_handler(list_holding_trees, |request| request.file.group);
        self.add_async_handler(end_trees, |request| request.group);
    }
}

/// The command skips the files that are still delegated, and the caller then repeats the request.
async fn hold_versions(
    group: Arc<LogGroup>,
    HoldVersions { group: group_id, tree, files }: HoldVersions,
) -> Result<Vec<Option<TaggedContent>>, RpcError> {
    let file_count = files.len();
    require!(
        file_count <= MAX_HOLDS_PER_COMMAND,
        "{file_count} files exceed the limit of {MAX_HOLDS_PER_COMMAND}"
    );
    let recalls = {
        let state = group.replica.read_state();
        let is_delegated =
            |&id: &_| state.find_delegation(id).is_some() && !state.has_tree_hold(tree, id);
        let recall = |id| RecallDelegation { file: FileKey { group: group_id, id } };
        Vec::from_iter(files.iter().copied().filter(is_delegated).map(recall))
    };
    try_join_all(recalls.into_iter().map(|recall| recall_delegation(group.clone(), recall)))
        .await?;
    group.execute_command(Command::HoldVersions { tree, files: files.clone() }).await?;
    let state = group.replica.read_state();
    files.into_iter().map(|file| state.find_held_content(tree, file)).collect()
}

async fn list_holding_trees(
    group: Arc<LogGroup>,
    ListHoldingTrees { file, version, includes_retained }: ListHoldingTrees,
) -> Result<Vec<Version>, RpcError> {
    group.replica.wait_for_read_barrier().await?;
    let holds = {
        let state = group.replica.read_state();
        let is_listed = state.is_only_held(file.id, version)
            || (includes_retained && state.is_superseded(file.id, version));
        is_listed.then(|| state.tree_holds().clone())
    };
    Ok(holds.map_or(Vec::new(), |holds| holds.list_holding_trees(file.id, version)))
}

/// A reconciliation can reverse a release, so only the latest state proves it.
async fn end_trees(group: Arc<LogGroup>, request: EndTrees) -> Result<(), RpcError> {
    group.replica.wait_for_read_barrier().await?;
    let holds = group.replica.read_state().tree_holds().clone();
    for trees in request.trees.into_iter().filter(|trees| !holds.is_released(trees)) {
        while !group.replica.read_state().tree_holds().is_released(&trees) {
            group.execute_command(Command::EndTrees { trees: trees.clone() }).await?;
        }
    }
    Ok(())
}
