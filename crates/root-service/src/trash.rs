//! Lists the trash, and expires its files on the root leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use piecelog_namespace::NamespaceCommand;
use piecelog_proto::trash::{
    DescribeHistories, GetTrashPolicy, ListTrash, MAX_TRASH_PAGE_LENGTH, TrashPage, TrashPolicy,
};
use piecelog_proto::{FileId, FileKey, GroupId, RpcError};
use piecelog_raft::Replica;
use piecelog_rpc::{Peer, Router};
use tokio::time::sleep;

use super::machine::RootCommand;
use super::{RootMachine, RootService, restricted_queries};

const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A change of the leader extends the retention by up to this time.
const MAX_CLOCK_LAG: Duration = Duration::from_secs(60);

impl RootService {
    pub(super) fn register_trash_requests(self: &Arc<Self>, router: &mut Router) {
        self.add_peer_handler(router, Self::list_trash);
        self.add_peer_handler(router, Self::get_trash_policy);
    }

    async fn get_trash_policy(
        self: Arc<Self>,
        GetTrashPolicy { location }: GetTrashPolicy,
        peer: Arc<Peer>,
    ) -> Result<TrashPolicy, RpcError> {
        let get_policy = |RootMachine { namespace, .. }: &RootMachine| {
            restricted_queries::look_up(&namespace.tree, &location, &peer)?;
            namespace.get_trash_policy(&location)
        };
        Ok(self.query_latest(get_policy).await??)
    }

    async fn list_trash(
        self: Arc<Self>,
        request: ListTrash,
        peer: Arc<Peer>,
    ) -> Result<TrashPage, RpcError> {
        let read_state = |RootMachine { namespace, .. }: &RootMachine| {
            (namespace.trash.clone(), namespace.tree.clone())
        };
        let (trash, tree) = self.query_latest(read_state).await?;
        let list_entries = {
            let trash = trash.clone();
            move || {
                let mut scoped = peer.get_scope().map(|scope| tree.restrict(scope));
                if request.lists_names {
                    return (trash.list_names(&request, scoped), Vec::new());
                }
                let (depth, mut hidden_files) = (request.path.components().count(), Vec::new());
                let page = trash.list_entries(&request, |file| {
                    let Some(tree) = &mut scoped else { return true };
                    let is_visible = tree.is_removed_file_listed(file, depth);
                    let is_hidden = !is_visible && tree.may_search_former_path(file, depth);
                    hidden_files.extend(is_hidden.then_some(file));
                    is_visible
                });
                hidden_files.sort_by_key(|&file| trash.needs_tag(file));
                hidden_files.truncate(MAX_TRASH_PAGE_LENGTH);
                (page, hidden_files)
            }
        };
        // A restricted token may have to pass many files that it cannot see.
        let (mut page, hidden_files) = self.context.environment.run_blocking(list_entries).await;
        let mut files_by_group = BTreeMap::<GroupId, Vec<FileId>>::new();
        let files = page.entries.iter().map(|entry| entry.removal.file);
        for file in files.chain(hidden_files.iter().copied()) {
            files_by_group.entry(file.group).or_default().push(file.id);
        }
        let context = &self.context;
        let queries = files_by_group.into_iter().map(|(group, files)| async move {
            let request = DescribeHistories { group, files };
            let summaries = context.call_group(group, &request).await.map_err(|error| {
                RpcError::Refused(format!("log group {group} has not answered: {error}"))
            })?;
            Ok::<_, RpcError>(request.files.into_iter().zip(summaries))
        });
        let summaries = try_join_all(Vec::from_iter(queries)).await?;
        let summaries = BTreeMap::from_iter(summaries.into_iter().flatten());
        let find_kept_summary = |file: FileKey| {
            let summary = (*summaries.get(&file.id)?)?;
            (summary.tag_count > 0 || !trash.needs_tag(file)).then_some(summary)
        };
        page.entries.retain_mut(|entry| {
            find_kept_summary(entry.removal.file).map(|summary| entry.summary = summary).is_some()
        });
        page.has_hidden_files |=
            hidden_files.into_iter().any(|file| find_kept_summary(file).is_some());
        Ok(page)
    }

    pub(super) async fn expire_trash(&self, replica: &Replica<RootMachine>, term: u64) {
        // `start_ms` follows the previous command, so no time counts twice.
        let mut start_ms = None;
        loop {
            let elapsed = self.read_tag_clock_ms().map_or(Duration::ZERO, |now_ms| {
                Duration::from_millis(now_ms.saturating_sub(*start_ms.get_or_insert(now_ms)))
            });
            let delay = replica.read_state().namespace.trash.find_expiry_delay();
            // A long queue of deletions would delay the intents of creations.
            let has_backlog =
                replica.read_state().namespace.count_intents() > MAX_TRASH_PAGE_LENGTH;
            if delay.is_none_or(|delay| elapsed < delay.min(MAX_CLOCK_LAG)) {
                sleep(EXPIRY_CHECK_INTERVAL).await;
            } else if has_backlog {
                sleep(EXPIRY_CHECK_INTERVAL / 10).await;
            } else {
                let command = RootCommand::Namespace(NamespaceCommand::ExpireTrash { elapsed });
                if replica.execute_in_term(term, command).await.is_err() {
                    sleep(EXPIRY_CHECK_INTERVAL).await;
                }
                start_ms = None;
            }
        }
    }
}
