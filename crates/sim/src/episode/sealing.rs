//! Cold files with tags, pins, clones and restores are sealed under faults, and compared with a model.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use piecelog_client::{ErrorKind, File, Snapshot, TransactionMode, VersionSelector, WriteRange};
use piecelog_proto::Version;
use piecelog_proto::publication::NewTag;
use piecelog_sim_platform::Random;

use super::{FAULT_DURATION, Script};

const ROUND_COUNT: usize = 2;
const CHANGES_PER_ROUND: usize = 10;
/// The data crosses the end of the first extent if blocks have 4 KiB.
const DATA_START: usize = 224 << 10;
const DATA_BYTES: usize = 64 << 10;
const MAX_FILE_COUNT: usize = 3;

struct ModeledVersion {
    version: Version,
    content: Vec<u8>,
    /// The offsets that writes have written since this version.
    written_offsets: BTreeSet<usize>,
    /// Whether every later version is a write.
    has_only_writes: bool,
    /// `None` for a tag.
    pin: Option<Snapshot>,
}

struct ModeledFile {
    path: String,
    file: File,
    content: Vec<u8>,
    held_versions: Vec<ModeledVersion>,
}

impl ModeledFile {
    async fn new(path: String, file: File, content: Vec<u8>, random: &Random) -> Result<Self> {
        let history_bytes = random.choose_value(&[0, 0, 16 << 10]);
        file.set_retention(Some(Duration::from_secs(1)), Some(history_bytes)).await?;
        Ok(Self { path, file, content, held_versions: Vec::new() })
    }

    /// Returns false after a conflict.
    async fn write_range(
        &mut self,
        mode: TransactionMode,
        offset: usize,
        data: Vec<u8>,
    ) -> Result<bool> {
        let range = WriteRange::new(offset as u64, &data[..])?;
        match self.file.write_ranges(mode, &[range]).await {
            Err(error) if error.kind == ErrorKind::Conflict => return Ok(false),
            result => result?,
        };
        let offsets = offset..offset + data.len();
        self.content.resize(self.content.len().max(offsets.end), 0);
        self.content[offsets.clone()].copy_from_slice(&data);
        self.held_versions.iter_mut().for_each(|held| held.written_offsets.extend(offsets.clone()));
        Ok(true)
    }

    /// Writes all of the data once, in small or in large writes.
    async fn write_all(&mut self, random: &Random) -> Result<()> {
        let length = random.choose_value(&[1500, 3000, 20_000, DATA_BYTES]);
        for offset in (DATA_START..DATA_START + DATA_BYTES).step_by(length) {
            self.write_range(TransactionMode::Write, offset, generate_data(length, random)).await?;
        }
        Ok(())
    }

    async fn write_conditionally(&mut self, random: &Random) -> Result<()> {
        let (offset, length) = (DATA_START + random.sample_range(0..DATA_BYTES), 100);
        let Some(held) = self.choose_tagged(random) else { return Ok(()) };
        let is_written = held.written_offsets.range(offset..offset + length).next().is_some();
        let (since, is_exact) = (held.version, held.has_only_writes);
        let mode = TransactionMode::WriteIfUnchangedSince(since);
        let has_conflict = !self.write_range(mode, offset, generate_data(length, random)).await?;
        ensure!(
            has_conflict == is_written || (has_conflict && !is_exact),
            "sealing changed a condition: has_conflict is {has_conflict} at offset {offset} of {} \
             since version {since}",
            self.path
        );
        Ok(())
    }

    async fn hold_latest(&mut self, is_pin: bool) -> Result<()> {
        let snapshot = self.file.pin(VersionSelector::Latest).await?;
        let version = snapshot.version();
        if !is_pin {
            let tag =
                NewTag { name: format!("tag-{}", self.held_versions.len()), ..NewTag::default() };
            self.file.add_tag(tag, VersionSelector::Number(version)).await?;
        }
        self.held_versions.push(ModeledVersion {
            version,
            content: self.content.clone(),
            written_offsets: BTreeSet::new(),
            has_only_writes: true,
            pin: is_pin.then_some(snapshot),
        });
        Ok(())
    }

    fn choose_tagged(&self, random: &Random) -> Option<&ModeledVersion> {
        let tagged = Vec::from_iter(self.held_versions.iter().filter(|held| held.pin.is_none()));
        (!tagged.is_empty()).then(|| random.choose_value(&tagged))
    }

    fn replace_content(&mut self, content: Vec<u8>) {
        self.content = content;
        self.held_versions.iter_mut().for_each(|held| held.has_only_writes = false);
    }

    async fn check_versions(&mut self) -> Result<()> {
        let content = self.file.read(0, u32::MAX.into()).await?.data;
        ensure!(content == self.content, "sealing changed the latest version of {}", self.path);
        for held in &self.held_versions {
            let (version, selector) = (held.version, VersionSelector::Number(held.version));
            let snapshot = match self.file.pin(selector.clone()).await {
                // The faults may have ended the lease of the pin.
                Err(error) if error.kind == ErrorKind::VersionExpired && held.pin.is_some() => {
                    continue;
                }
                result => result?,
            };
            let content = snapshot.read(0, u32::MAX.into()).await?;
            ensure!(content == held.content, "sealing changed version {version} of {}", self.path);
            let ranges = self.file.diff(selector, VersionSelector::Latest).await?;
            let offsets = ranges.iter().flat_map(|range| range.start as usize..range.end as usize);
            let common_bytes = held.content.len().min(self.content.len());
            let reported = BTreeSet::from_iter(offsets.take_while(|&offset| offset < common_bytes));
            let expected = BTreeSet::from_iter(held.written_offsets.range(..common_bytes).copied());
            ensure!(
                reported == expected || (reported.is_superset(&expected) && !held.has_only_writes),
                "sealing changed the diff of {} since version {version} to {ranges:?}",
                self.path
            );
        }
        Ok(())
    }
}

fn generate_data(length: usize, random: &Random) -> Vec<u8> {
    random.generate_bits().to_le_bytes()[..7].iter().copied().cycle().take(length).collect()
}

impl Script<'_> {
    pub(super) async fn seal_cold_files(&self) -> Result<()> {
        let (cluster, inspector, random) = (self.cluster, self.inspector, self.cluster.random());
        let file = inspector.client.create("/cold-0", false).await?;
        let mut files = vec![ModeledFile::new("/cold-0".into(), file, vec![], random).await?];
        files[0].write_all(random).await?;
        for _ in 0..ROUND_COUNT {
            for _ in 0..CHANGES_PER_ROUND {
                self.change_cold_file(&mut files).await?;
            }
            if random.sample_bool(0.25) {
                self.fill_disks().await?;
            } else {
                cluster.inject_transient_faults(FAULT_DURATION).await;
            }
            inspector.wait_until_healthy(cluster).await?;
            inspector.wait_until_sealed().await?;
            for file in &mut files {
                file.check_versions().await.context("sealing changed or lost data")?;
                inspector.check_path_replication(&file.path).await?;
            }
        }
        for file in files {
            inspector.client.remove(&file.path).await?;
        }
        Ok(())
    }

    async fn change_cold_file(&self, files: &mut Vec<ModeledFile>) -> Result<()> {
        let (random, file_count) = (self.cluster.random(), files.len());
        let model = &mut files[random.sample_range(0..file_count)];
        let offset = DATA_START + random.sample_range(0..DATA_BYTES);
        match random.sample_range(0..12) {
            0 => model.write_all(random).await?,
            1..3 => {
                let data = generate_data(random.choose_value(&[10, 9000]), random);
                model.write_range(TransactionMode::Write, offset, data).await?;
            }
            3..5 => model.write_conditionally(random).await?,
            5..8 => model.hold_latest(random.sample_bool(0.3)).await?,
            8 => {
                model.file.truncate(offset as u64).await?;
                let mut content = model.content.clone();
                content.resize(offset, 0);
                model.replace_content(content);
            }
            9 => {
                let Some(held) = model.choose_tagged(random) else { return Ok(()) };
                model.file.restore(VersionSelector::Number(held.version), false).await?;
                model.replace_content(held.content.clone());
            }
            _ if file_count < MAX_FILE_COUNT => {
                let path = format!("/cold-{file_count}");
                let file = model.file.clone_to(&path, VersionSelector::Latest).await?;
                let clone = ModeledFile::new(path, file, model.content.clone(), random).await?;
                files.push(clone);
            }
            _ => {
                if let Some(ModeledVersion { pin: None, .. }) = model.held_versions.pop() {
                    model.file.remove_tag(&format!("tag-{}", model.held_versions.len())).await?;
                }
            }
        }
        Ok(())
    }
}
