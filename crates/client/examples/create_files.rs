//! Creates the files of an archive, 1,000 to a directory, for `scripts/measure_idle_files.py`.
//!
//! Usage: `create_files FIRST_INDEX COUNT FILE_BYTES`

use futures::{StreamExt, TryStreamExt, stream};
use piecelog_client::{Bytes, Client, ClientOptions, Environment, load_config};

const CONCURRENT_FILE_COUNT: usize = 1024;

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments = std::env::args().skip(1).map(|text| text.parse::<usize>());
    let [first_index, count, file_bytes] = arguments.collect::<Result<Vec<_>, _>>()?[..] else {
        anyhow::bail!("usage: create_files FIRST_INDEX COUNT FILE_BYTES");
    };
    let environment = Environment::from_current_runtime();
    let client = Client::connect(environment, load_config(None)?, ClientOptions::default()).await?;
    let data = Bytes::from(vec![1; file_bytes]);
    let create_file = async |index: usize| {
        let path = format!("/archive/{:05}/field-{index:08}.grib2", index / 1000);
        let file = client.create(&path, false).await?;
        if !data.is_empty() {
            file.write(0, data.clone()).await?;
        }
        anyhow::Ok(())
    };
    let creations = stream::iter(first_index..first_index + count).map(create_file);
    creations.buffer_unordered(CONCURRENT_FILE_COUNT).try_collect::<()>().await?;
    client.close().await;
    Ok(())
}
