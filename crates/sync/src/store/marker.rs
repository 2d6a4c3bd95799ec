//! The extended attribute that says of which inode of a source an inode in a store is a copy.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use piecelog_client::{Client, Inode, InodeId};
use piecelog_proto::codec;
use piecelog_proto::namespace::{ExtendedAttributeChange, NamespaceChange};
use piecelog_rpc::TokenClaims;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::claim::Claim;
use super::lock::TargetLock;
use super::scan::InodeState;
use crate::mirror::Placements;
use crate::tree::Identity;

/// The mount shows this namespace only to root.
pub const MARKER_NAME: &str = "trusted.piecelog.sync";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Marker {
    /// The hash of the name of the source.
    pub source: u64,
    pub origin: Identity,
    /// The inode that has this marker. A copy of the attribute on another inode means nothing.
    pub inode: InodeId,
    /// The verified version at the target of each version of the file, or of a tag of the directory.
    #[serde(with = "codec::compact")]
    pub versions: BTreeMap<u64, u64>,
    /// The highest version at the target that a pass has committed.
    pub max_version: u64,
    /// The commit after `max_version`, until its outcome is known.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub claim: Option<Claim>,
    #[serde(default)]
    pub placements: Placements,
    /// Of a file without its final path: a version of the source, and the length of its verified prefix.
    pub checkpoint: Option<(u64, u64)>,
    /// The hashes of the names of the tags that a pass has added, or is about to add.
    #[serde(with = "codec::compact")]
    pub tags: BTreeSet<u32>,
}

impl Marker {
    pub fn new(source: u64, origin: Identity, inode: InodeId) -> Self {
        let (versions, max_version, claim, checkpoint, tags) = Default::default();
        let placements = Placements::new([]);
        Self { source, origin, inode, versions, max_version, claim, placements, checkpoint, tags }
    }

    /// Returns the marker of `state`, if a pass from `source` has written it.
    pub fn decode(state: &InodeState, source: u64) -> Option<Self> {
        let marker: Self =
            codec::decode(state.details.extended_attributes.get(MARKER_NAME)?).ok()?;
        (marker.source == source && marker.inode == state.inode.id).then_some(marker)
    }

    pub async fn save(&self, lock: &TargetLock<'_>) -> Result<Inode> {
        let value = Some(codec::encode(self).into());
        let result = set_extended_attribute(lock, self.inode, MARKER_NAME, value).await;
        result.with_context(|| {
            let tag_count = self.tags.len();
            format!("cannot set {MARKER_NAME}, which needs room for {tag_count} tags")
        })
    }
}

/// Fails if the token of `client` may not set a marker. Users may not, since they could forge one.
pub fn check_token(client: &Client) -> Result<()> {
    let claims = TokenClaims::decode_unverified(&client.router().pool().get_access().token);
    let user = claims.as_ref().and_then(|claims| claims.get_scope()?.user.as_ref());
    let user_id = user.map_or(0, |user| user.user_id);
    ensure!(
        user_id == 0,
        "the token has the user ID {user_id}, so it may not set {MARKER_NAME}; create one with \
         --path and without --uid"
    );
    Ok(())
}

/// The top directory of a target also has one such attribute with the formation of each source.
pub fn is_marker_name(name: &str) -> bool {
    name.starts_with(MARKER_NAME)
}

pub fn hash_tag_name(name: &str) -> u32 {
    XxHash3_64::oneshot(name.as_bytes()) as u32
}

pub async fn set_extended_attribute(
    lock: &TargetLock<'_>,
    inode: InodeId,
    name: &str,
    value: Option<Bytes>,
) -> piecelog_client::Result<Inode> {
    let change = ExtendedAttributeChange { name: name.to_owned(), value, ..Default::default() };
    let location = inode.into();
    lock.change_namespace(NamespaceChange::SetExtendedAttribute { location, change }).await
}
