//! Measures a directory of 100,000 files.

use std::time::Instant;

use futures::{StreamExt, stream};
use piecelog_client::{Client, ClientOptions, Environment};

use crate::support::TestCluster;

const FILE_COUNT: usize = 100_000;
const CONCURRENT_CREATION_COUNT: usize = 512;

#[test]
#[ignore = "takes about a minute; run it with --nocapture to see the times"]
fn a_large_directory_is_listed_completely_after_a_restart() {
    let mut cluster = TestCluster::start();
    let names: Vec<_> = (0..FILE_COUNT).map(|index| format!("member-{index:06}.nc")).collect();
    let start_time = Instant::now();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (environment, access) = (Environment::from_current_runtime(), cluster.load_access());
        let client = Client::connect(environment, access, ClientOptions::default()).await.unwrap();
        let create_file =
            async |name| drop(client.create(&format!("/run/{name}"), false).await.unwrap());
        stream::iter(&names).for_each_concurrent(CONCURRENT_CREATION_COUNT, create_file).await;
    });
    println!("creation took {:.2?}", start_time.elapsed());

    cluster.kill().unwrap();
    let start_time = Instant::now();
    cluster.start().unwrap();
    println!("the restart took {:.2?}", start_time.elapsed());

    let (client, start_time) = (cluster.connect(), Instant::now());
    let entries = client.list("/run").unwrap();
    println!("the listing took {:.2?}", start_time.elapsed());
    assert!(entries.iter().map(|entry| &entry.name).eq(&names));
}
