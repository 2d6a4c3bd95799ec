//! A workload of write-back: bursts of buffered calls, between direct calls on the same files.

use std::time::Duration;

use piecelog_client::{BufferedFile, Bytes, Client, NewTag, VersionSelector};
use piecelog_proto::{ByteRange, Result};
use piecelog_runtime::Environment;
use rand::prelude::*;
use tokio::time::{Instant, sleep};

use super::{Handle, RETRY_DELAY, Session, Target, WHOLE_FILE_BYTES, WorkloadOptions, generate_id};
use crate::{Call, Data, Outcome, Recorder, Reply, Selector};

const RECORD_BYTES: u64 = 512;
/// Writes with an offset use the first records, and appends follow them.
const OVERWRITTEN_RECORD_COUNT: u64 = 8;
const MAX_BURST_LENGTH: u32 = 40;

/// Runs for `options.duration`, with one operation at a time. The future may be dropped at any time.
pub async fn run_buffered_client(
    environment: &Environment,
    client: &Client,
    recorder: &Recorder,
    options: &WorkloadOptions,
) {
    let (mut rng, deadline) = (environment.create_rng(), Instant::now() + options.duration);
    let session =
        Session { client, client_id: generate_id(&mut rng), recorder, options, is_final: false };
    let mut actor = BufferedActor { session, rng };
    while Instant::now() < deadline {
        if actor.use_file().await.is_err() {
            sleep(RETRY_DELAY).await;
        }
        sleep(options.mean_pause.mul_f64(2.0 * actor.rng.random::<f64>())).await;
    }
}

struct BufferedActor<'a> {
    session: Session<'a>,
    rng: SmallRng,
}

impl BufferedActor<'_> {
    async fn use_file(&mut self) -> Result<()> {
        let WorkloadOptions { directory, file_count, .. } = self.session.options;
        let path = format!("{directory}/buffered-{}", self.rng.random_range(0..*file_count));
        let file = self.session.client.create(&path, true).await?;
        let handle =
            Handle { file, target: Target { path, opened_us: self.session.recorder.read_clock() } };
        match self.rng.random_range(0..4) {
            0 => self.write_directly(&handle).await,
            1 => self.read_directly(&handle).await,
            _ => self.run_burst(&handle).await,
        }
    }

    fn generate_write(&mut self) -> (Option<u64>, Data) {
        let record = self.rng.random_range(0..2 * OVERWRITTEN_RECORD_COUNT);
        let offset = (record < OVERWRITTEN_RECORD_COUNT).then_some(record * RECORD_BYTES);
        (offset, Data::generate(RECORD_BYTES, &mut self.rng))
    }

    async fn write_directly(&mut self, handle: &Handle) -> Result<()> {
        let (offset, data) = self.generate_write();
        let (file, bytes) = (&handle.file, Bytes::from(data.to_bytes()));
        if let Some(offset) = offset {
            let call = Call::Write { ranges: vec![(offset, data)], if_unchanged_since: None };
            return self.session.record_version(handle, call, file.write(offset, bytes)).await;
        }
        let append = self.session.record_call(
            &handle.target,
            Call::Append { data },
            file.append(bytes),
            |result| Reply::with_size(result.version, result.offset + RECORD_BYTES),
        );
        append.await.map(drop)
    }

    /// Selects the latest version in any of the ways that must recall a delegation.
    async fn read_directly(&mut self, Handle { file, target }: &Handle) -> Result<()> {
        let (method, name) =
            (self.rng.random_range(0..7), format!("tag-{}", generate_id(&mut self.rng)));
        let read = async {
            let latest = VersionSelector::Latest;
            let version = match method {
                0 => return file.read(0, WHOLE_FILE_BYTES).await,
                1 => file.stat().await?.version,
                2 => file.pin(latest).await?.version(),
                3 => file.pin_for(latest, Duration::from_secs(1)).await?.version(),
                4 => file.add_tag(NewTag { name, ttl: None, replace: false }, latest).await?,
                5 => {
                    let Session { client, options: WorkloadOptions { directory, .. }, .. } =
                        self.session;
                    let tag = NewTag { name, ttl: Some(Duration::from_hours(1)), replace: false };
                    let version = client.add_directory_tag(directory, tag).await?;
                    let path =
                        target.path.replacen(directory, &format!("{directory}@{version}"), 1);
                    client.stat(&path).await?.version
                }
                _ => file.find_unlocked_version().await?.expect("the workload takes no lock"),
            };
            file.read_version(0, WHOLE_FILE_BYTES, VersionSelector::Number(version)).await
        };
        let call = Call::Read { selector: Selector::Latest, offset: 0, length: WHOLE_FILE_BYTES };
        let read = self.session.record_call(target, call, read, |result| Reply {
            data: Data::from_bytes(&result.data),
            ..result.version.into()
        });
        read.await.map(drop)
    }

    /// A burst ignores failures, as some programs do.
    async fn run_burst(&mut self, Handle { file, target }: &Handle) -> Result<()> {
        let buffered = BufferedFile::new(file, |_| {});
        for remaining_count in (0..self.rng.random_range(1..MAX_BURST_LENGTH)).rev() {
            match self.rng.random_range(0..20) {
                choice if choice == 0 || remaining_count == 0 => {
                    let sync = async { buffered.commit_writes().await.map(|()| Reply::default()) };
                    self.record_buffered_call(target, Call::Sync, sync).await;
                }
                1..6 => {
                    let length = RECORD_BYTES << self.rng.random_range(0..12);
                    let read = async {
                        let data = match buffered.read_buffer(ByteRange::new(0, length)).await? {
                            Some(data) => data,
                            None => file.read(0, length).await?.data,
                        };
                        Ok(Reply { data: Data::from_bytes(&data), ..Reply::default() })
                    };
                    let call = Call::Read { selector: Selector::Latest, offset: 0, length };
                    self.record_buffered_call(target, call, read).await;
                }
                _ => {
                    let (offset, data) = self.generate_write();
                    let mut first_chunk = Bytes::from(data.to_bytes());
                    let second_chunk =
                        first_chunk.split_off(self.rng.random_range(0..=RECORD_BYTES as usize));
                    let write = async {
                        let offset = buffered
                            .write_chunks(file, offset, &[first_chunk, second_chunk])
                            .await?;
                        Ok(Reply { size: Some(offset + RECORD_BYTES), ..Reply::default() })
                    };
                    self.record_buffered_call(target, Call::BufferedWrite { offset, data }, write)
                        .await;
                }
            }
            sleep(Duration::from_millis(1 << self.rng.random_range(0..10))).await;
        }
        Ok(())
    }

    async fn record_buffered_call(
        &self,
        target: &Target,
        call: Call,
        future: impl Future<Output = Result<Reply>>,
    ) {
        let operation =
            self.session.recorder.start_operation(self.session.create_operation(target, call));
        match future.await {
            Ok(reply) => operation.set_outcome(Outcome::Unnumbered(reply)),
            Err(error) => operation.finish(Err(&error)),
        }
    }
}
