//! Requests that overlap a rename over their path, on a simulated cluster.

use std::sync::Arc;
use std::time::Duration;

use piecelog_client::{Client, ClientOptions, File, NewTag, VersionSelector};
use piecelog_server::{ClusterSpec, Node, NodeConfig, NodeOptions, generate_cluster_configs};
use piecelog_sim_platform::Simulation;
use tokio::time::sleep;

use crate::api::list_tags;
use crate::file_request::FileRequest;
use crate::state::{GatewayState, SharedState};

const PATH: &str = "/file";
/// The one-way latency between the gateway and the cluster.
const LATENCY: Duration = Duration::from_secs(1);

/// Runs `scenario` with a nearby publisher, a distant gateway, and a request for `PATH`, whose file
/// has the tag `first`.
fn run_scenario(scenario: impl AsyncFnOnce(&Client, SharedState, FileRequest)) {
    Simulation::run(1, async |simulation| {
        let environment = simulation.add_machine("publisher").start_process();
        let describe_node =
            |name: &str| NodeConfig::new(name.to_owned(), format!("{name}:7000"), "/data");
        let spec = ClusterSpec::new(["a.test", "b.test", "c.test"].map(describe_node).into());
        let configs =
            generate_cluster_configs(&environment, ClusterSpec { uses_tls: false, ..spec })
                .unwrap();
        let mut nodes = Vec::new();
        for config in configs.nodes {
            let process = simulation.add_machine(&config.name).start_process();
            let options = NodeOptions { is_new_cluster: true, ..NodeOptions::default() };
            let start = Node::start(process.clone(), config, options);
            nodes.push(process.spawn(start).await.unwrap());
        }
        let connect_client = |environment| {
            Client::connect(environment, configs.client.clone(), ClientOptions::default())
        };
        let publisher = connect_client(environment).await.unwrap();
        publish_file(&publisher, "first").await;
        let machine = simulation.add_machine("gateway");
        let client = connect_client(machine.start_process()).await.unwrap();
        // After this call, no request waits for a connection or a leader.
        client.pin(PATH).await.unwrap();
        sleep(3 * LATENCY).await;
        simulation.network.set_added_latency(machine.host(), LATENCY);
        let request = FileRequest {
            path: PATH.to_owned(),
            selector: VersionSelector::Latest,
            key: None,
            tree: None,
            cluster_id: configs.client.cluster_id,
        };
        let state = Arc::new(GatewayState::new(client, Duration::from_secs(60), 100));
        scenario(&publisher, state, request).await;
    });
}

/// Renames a file of 7 bytes over `PATH`. Its tag keeps it readable after its own replacement.
async fn publish_file(publisher: &Client, tag_name: &str) {
    let file = publisher.create("/new", false).await.unwrap();
    file.truncate(7).await.unwrap();
    add_tag(&file, tag_name).await;
    publisher.rename("/new", PATH, true).await.unwrap();
}

async fn add_tag(file: &File, name: &str) {
    let tag = NewTag { name: name.into(), ..NewTag::default() };
    file.add_tag(tag, VersionSelector::Latest).await.unwrap();
}

#[test]
fn a_download_succeeds_while_its_path_is_replaced_in_every_round_trip() {
    run_scenario(async |publisher, state, request| {
        let publish_files = async {
            loop {
                publish_file(publisher, "next").await;
                sleep(LATENCY / 2).await;
            }
        };
        let result = tokio::select! {
            biased;
            result = state.pins.pin_version(&state.client, &request, Duration::ZERO) => result,
            never = publish_files => never,
        };
        assert_eq!(result.map(|(_, snapshot)| snapshot.size()), Ok(7));
    });
}

#[test]
fn a_listing_omits_a_tag_that_its_file_got_after_a_replacement() {
    run_scenario(async |publisher, state, request| {
        let old_file = publisher.open(PATH).await.unwrap();
        // The lookup arrives after one latency, and the listing after three.
        let replace_file = async {
            sleep(LATENCY * 3 / 2).await;
            publish_file(publisher, "second").await;
            add_tag(&old_file, "late").await;
        };
        let (tags, ()) = futures::join!(
            list_tags(axum::Extension(state.get_own_session()), request),
            replace_file
        );
        let names: Vec<_> = tags.unwrap().0.into_iter().map(|tag| tag.name).collect();
        assert_eq!(names, ["second"]);
    });
}
