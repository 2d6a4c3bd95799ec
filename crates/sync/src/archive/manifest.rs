//! The manifest of an archive, and the index of each version of a file.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use piecelog_proto::limits::MAX_FILE_BYTES;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::bucket::{Bucket, MAX_OBJECT_BYTES, ManifestTag, ObjectReference};
use crate::content::{BLOCK_BYTES, run_blocking};
use crate::lineage::Formation;
use crate::tree::{Identity, Tree};

const MAGIC: &str = "piecelog-archive";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The name of the source. A pass from another one is refused.
    pub source: String,
    /// Of a source in a store.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub formation: Option<Formation>,
    /// Increases with each pass that changes the archive.
    pub generation: u64,
    /// The nonce of that pass, which makes the manifests of concurrent passes differ.
    pub nonce: u64,
    /// Empty until the first pass ends.
    pub tree: Tree,
    /// The inodes of `tree` that a later one has replaced at their path. Format version 4 lacks it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replaced: Option<BTreeSet<Identity>>,
    /// `contents` also has what an interrupted pass has copied.
    pub contents: BTreeMap<Identity, Versions>,
    /// The trees of the directory tags, by directory and version.
    #[serde(default)]
    pub tagged_trees: BTreeMap<Identity, BTreeMap<u64, ObjectReference>>,
}

pub type Versions = Arc<BTreeMap<u64, ContentRecord>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ContentRecord {
    pub size: u64,
    /// Whether this is only the first `size` bytes of the version.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_partial: bool,
    pub index: IndexLocation,
    /// The number of the manifest's tagged trees that have this version.
    #[serde(default)]
    pub tree_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IndexLocation {
    Inline(Index),
    Object(ObjectReference),
}

/// The layers of each block that has data, by block number. A later layer overwrites an earlier one.
pub type Index = BTreeMap<u64, Vec<Layer>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layer {
    /// Has the bytes of `ranges`, concatenated.
    pub object: ObjectReference,
    /// Ascending and disjoint offsets in the file.
    pub ranges: Vec<Range<u64>>,
}

impl Manifest {
    pub async fn load(bucket: &Arc<dyn Bucket>) -> Result<Option<(Self, ManifestTag)>> {
        let bucket = bucket.clone();
        run_blocking(move || {
            let manifest = bucket.read_manifest().context("cannot read the manifest")?;
            let decode = |(content, tag): (bytes::Bytes, _)| Ok((Self::decode(&content)?, tag));
            manifest
                .map(decode)
                .transpose()
                .map_err(|error: anyhow::Error| error.context("the manifest is invalid"))
        })
        .await
    }

    /// Fails if no pass could read the result.
    pub fn encode(&self) -> Result<Vec<u8>> {
        self.encode_below(MAX_OBJECT_BYTES)
    }

    fn encode_below(&self, byte_limit: u64) -> Result<Vec<u8>> {
        let body = serde_json::to_vec(self)?;
        let header = format!("{MAGIC} {FORMAT_VERSION} {:016x}\n", XxHash3_64::oneshot(&body));
        let byte_count = (header.len() + body.len()) as u64;
        ensure!(
            byte_count < byte_limit,
            "the manifest would have {byte_count} bytes, but must have fewer than {byte_limit}; \
             copy the subdirectories to separate archives"
        );
        Ok([header.into_bytes(), body].concat())
    }

    fn decode(content: &[u8]) -> Result<Self> {
        let (header, body) = str::from_utf8(content)?.split_once('\n').unwrap_or_default();
        let [MAGIC, version, hash] = header.split(' ').collect::<Vec<_>>()[..] else {
            bail!("it does not start with {MAGIC:?}");
        };
        ensure!(
            version.parse() == Ok(FORMAT_VERSION),
            "its format version is {version:?}, but this program supports only {FORMAT_VERSION}"
        );
        ensure!(
            u64::from_str_radix(hash, 16) == Ok(XxHash3_64::oneshot(body.as_bytes())),
            "its checksum differs"
        );
        let manifest: Self = serde_json::from_str(body)?;
        if manifest.is_published() {
            manifest.tree.validate()?;
        }
        Ok(manifest)
    }

    pub fn is_published(&self) -> bool {
        !self.tree.entries.is_empty()
    }

    pub fn get_tagged_tree(&self, directory: Identity, version: u64) -> Option<ObjectReference> {
        self.tagged_trees.get(&directory)?.get(&version).copied()
    }

    /// Adds `change` to the `tree_count` of each version in `tree`.
    pub fn count_tree(&mut self, tree: &Tree, change: i64) {
        for (identity, version) in tree.list_file_versions() {
            let versions = self.contents.get_mut(&identity).map(Arc::make_mut);
            if let Some(record) = versions.and_then(|versions| versions.get_mut(&version)) {
                record.tree_count = record.tree_count.saturating_add_signed(change);
            }
        }
    }

    /// Returns a complete version.
    pub fn get_content(&self, identity: Identity, version: u64) -> Option<&ContentRecord> {
        self.contents.get(&identity)?.get(&version).filter(|record| !record.is_partial)
    }
}

pub async fn read_tree(bucket: &Arc<dyn Bucket>, object: ObjectReference) -> Result<Tree> {
    let tree: Tree = object.read_json(bucket).await?;
    tree.validate().with_context(|| format!("object {} is invalid", object.name))?;
    Ok(tree)
}

impl ContentRecord {
    pub async fn load_index(&self, bucket: &Arc<dyn Bucket>) -> Result<Index> {
        let index = match &self.index {
            IndexLocation::Inline(index) => index.clone(),
            IndexLocation::Object(object) => object.read_json(bucket).await?,
        };
        ensure!(self.size <= MAX_FILE_BYTES, "size {} exceeds {MAX_FILE_BYTES}", self.size);
        for (&number, layers) in &index {
            let block_start = number.saturating_mul(BLOCK_BYTES);
            let block_end = self.size.min(block_start.saturating_add(BLOCK_BYTES));
            for layer in layers {
                let offsets = layer.ranges.iter().flat_map(|range| [range.start, range.end]);
                ensure!(
                    [block_start].into_iter().chain(offsets).chain([block_end]).is_sorted()
                        && !layer.ranges.iter().any(Range::is_empty),
                    "the ranges of object {} are not ascending within block {number}",
                    layer.object.name
                );
            }
        }
        Ok(index)
    }
}

impl Layer {
    pub fn count_bytes(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tree::{Kind, Node};

    #[test]
    fn manifest_beyond_the_read_limit_is_not_encoded() {
        let manifest = Manifest::default();
        let byte_count = manifest.encode().unwrap().len() as u64;
        assert!(manifest.encode_below(byte_count + 1).is_ok());
        let error = manifest.encode_below(byte_count).unwrap_err();
        assert!(error.to_string().contains("separate archives"), "{error}");
    }

    #[test]
    fn manifest_with_a_valid_checksum_cannot_name_a_path_outside() {
        let (mut manifest, kind) = (Manifest::default(), Kind::Directory(Default::default()));
        let node = Node { kind, attributes: Default::default() };
        manifest.tree.insert_entry("", Identity::new(0, 0), &node);
        assert_eq!(Manifest::decode(&manifest.encode().unwrap()).unwrap(), manifest);
        manifest.tree.insert_entry("..", Identity::new(0, 1), &node);
        let error = Manifest::decode(&manifest.encode().unwrap()).unwrap_err();
        assert!(error.to_string().contains("\"..\" component"), "{error}");
    }
}
