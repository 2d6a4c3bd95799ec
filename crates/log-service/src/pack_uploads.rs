//! The leader moves full packs of inline writes to storage nodes, as an ordinary client.
//!
//! The oldest full pack may hold writes of any age, so it stays inline until all members of a storage
//! group can store it. The writes in later packs are newer than that wait, and need only a quorum.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use piecelog_client::{Client, ClientOptions};
use tokio::time::sleep;

use super::LogGroup;

const MAX_CONCURRENT_UPLOADS: usize = 32;
/// How often the leader looks for full packs while inline writes arrive.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);

impl LogGroup {
    pub(super) async fn upload_packs(&self) {
        let options = ClientOptions { timeout: UPLOAD_TIMEOUT, ..ClientOptions::default() };
        let client = Client::from_router(self.context.cluster_router.clone(), options);
        let client = client.expect("the options are valid");
        let (mut uploads, mut started_numbers) = (FuturesUnordered::new(), BTreeSet::new());
        loop {
            while uploads.len() < MAX_CONCURRENT_UPLOADS
                && let Some((number, data)) = self.find_full_pack(&started_numbers)
            {
                started_numbers.insert(number);
                uploads.push(self.upload_pack(&client, number, data));
            }
            if uploads.len() <= 1 {
                self.inline_admission.lock().has_failed_upload = false;
            }
            if uploads.is_empty() {
                self.inline_commits.notified().await;
            }
            tokio::select! {
                biased;
                Some(number) = uploads.next() => { started_numbers.remove(&number); }
                () = sleep(POLL_INTERVAL) => {}
            }
        }
    }

    fn find_full_pack(&self, excluded_numbers: &BTreeSet<u64>) -> Option<(u64, Bytes)> {
        let state = self.replica.read_state();
        let number = state.iter_full_packs().find(|number| !excluded_numbers.contains(number))?;
        Some((number, Bytes::copy_from_slice(state.get_pack_data(number)?)))
    }

    /// Returns `number` once the pack is stored, or may be tried again.
    async fn upload_pack(&self, client: &Client, number: u64, data: Bytes) -> u64 {
        let group = self.replica.get_group();
        let is_oldest = self.replica.read_state().iter_full_packs().next() == Some(number);
        let result = client.store_pack(group, number, data, is_oldest).await;
        if !is_oldest || result.is_ok() {
            self.inline_admission.lock().has_failed_upload = result.is_err();
        }
        if let Err(error) = result {
            tracing::debug!(%group, number, %error, "cannot store a pack");
            sleep(RETRY_DELAY).await;
        }
        number
    }
}
