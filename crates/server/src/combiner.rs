//! Prototype: a relay packs the small writes of many clients into one piece and one batch of commits.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use piecelog_client::{Client, ClientOptions};
use piecelog_proto::GroupId;
use piecelog_proto::log::inline::{CombineWrite, CommitInline};
use piecelog_rpc::{ClusterRouter, Responder, Router};
use piecelog_runtime::{Task, get_variant};
use tokio::sync::{Semaphore, mpsc};

type Write = (CommitInline, Responder<CombineWrite>);

struct Combiner {
    client: Client,
    queues: Mutex<BTreeMap<GroupId, (mpsc::UnboundedSender<Write>, Task)>>,
}

pub(crate) fn register_combiner(router: &mut Router, cluster_router: &ClusterRouter) {
    let client = Client::from_router(cluster_router.clone(), ClientOptions::default());
    let client = client.expect("the options are valid");
    let combiner = Arc::new(Combiner { client, queues: Mutex::default() });
    router.add_handler(&combiner, |combiner, CombineWrite(write), _, responder| {
        let (group, client) = (write.commit.file.group, &combiner.client);
        let mut queues = combiner.queues.lock();
        let (queue, _) = queues.entry(group).or_insert_with(|| {
            let (sender, receiver) = mpsc::unbounded_channel();
            let environment = client.router().pool().environment();
            (sender, environment.spawn(combine_writes(client.clone(), group, receiver)))
        });
        drop(queue.send((write, responder)));
    });
}

async fn combine_writes(
    client: Client,
    group: GroupId,
    mut receiver: mpsc::UnboundedReceiver<Write>,
) {
    let batch_slots = Arc::new(Semaphore::new(get_variant!("COMBINED", 2) as usize));
    while let Ok(permit) = batch_slots.clone().acquire_owned().await {
        let mut batch = Vec::new();
        receiver.recv_many(&mut batch, 1024).await;
        let (writes, responders): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let (environment, client) = (client.router().pool().environment(), client.clone());
        let commit = async move {
            let results = client.commit_combined(group, writes).await.unwrap_or_default();
            drop(permit);
            for (responder, result) in responders.into_iter().zip(results) {
                responder.respond(result.map(Some));
            }
        };
        environment.spawn(commit).detach();
    }
}
