//! The encodings of the cluster map and the settings.
//!
//! Both are embedded in messages, Raft entries, snapshots and control files, so each value names
//! its own layout: that of format version 2 begins with [`MARKER`]. A value that format version 1
//! can express has that version's layout, which nodes and clients of either version decode.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::marker::PhantomData;
use std::time::Duration;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{
    ClusterMap, ClusterSettings, MapJournal, NodeInfo, REPLICA_COUNT, RedundancyScheme,
    RetentionPolicy, StorageGroup, StorageMembership,
};
use crate::{Epoch, FIRST_FORMAT_VERSION, GroupId, NodeId, StorageGroupId};

/// The first two integers of a value.
type Prefix = (u64, u64);
/// In the first layout, this would be an unreachable map version or an invalid duration.
const MARKER: Prefix = (u64::MAX, u64::MAX);

enum Layout<First, Second> {
    First(Prefix, First),
    Second(Second),
}

impl<'de, First: Deserialize<'de>, Second: Deserialize<'de>> Layout<First, Second> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, LayoutVisitor(PhantomData))
    }
}

struct LayoutVisitor<First, Second>(PhantomData<(First, Second)>);

impl<'de, First: Deserialize<'de>, Second: Deserialize<'de>> Visitor<'de>
    for LayoutVisitor<First, Second>
{
    type Value = Layout<First, Second>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a prefix and a value")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let layout = match fields.next_element()? {
            Some(MARKER) => fields.next_element()?.map(Layout::Second),
            Some(prefix) => fields.next_element()?.map(|rest| Layout::First(prefix, rest)),
            None => None,
        };
        layout.ok_or_else(|| Error::invalid_length(1, &self))
    }
}

/// The derived encoding of `T`, which `#[serde(remote = "Self")]` makes an inherent function.
struct Derived<T>(T);

macro_rules! expose_derived_encoding {
    ($($name:ty),*) => {$(
        impl Serialize for Derived<&$name> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                <$name>::serialize(self.0, serializer)
            }
        }

        impl<'de> Deserialize<'de> for Derived<$name> {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <$name>::deserialize(deserializer).map(Self)
            }
        }
    )*};
}

expose_derived_encoding!(ClusterSettings, ClusterMap);

impl Serialize for ClusterSettings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            Derived(self).serialize(serializer)
        } else if self.get_format_version() > FIRST_FORMAT_VERSION {
            (MARKER, Derived(self)).serialize(serializer)
        } else {
            (self.retention, self.lease_timeout, self.replacement_timeout).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for ClusterSettings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Derived::deserialize(deserializer).map(|Derived(settings)| settings);
        }
        match Layout::deserialize(deserializer)? {
            Layout::Second(Derived(settings)) => Ok(settings),
            Layout::First(window, (history_bytes, lease_timeout, replacement_timeout)) => {
                let window = Duration::from_secs(window.0)
                    .checked_add(Duration::from_nanos(window.1))
                    .ok_or_else(|| Error::custom("the retention window overflows"))?;
                let retention = RetentionPolicy { window, history_bytes };
                Ok(Self { retention, lease_timeout, replacement_timeout, ..Self::default() })
            }
        }
    }
}

type FirstMembership = (Epoch, [NodeId; REPLICA_COUNT]);

/// The fields after `version` and `formation_id` in format version 1.
#[derive(Serialize, Deserialize)]
struct FirstMap {
    settings: ClusterSettings,
    nodes: BTreeMap<NodeId, NodeInfo>,
    raft_groups: BTreeMap<GroupId, Vec<NodeId>>,
    storage_groups: BTreeMap<StorageGroupId, (FirstMembership, Vec<FirstMembership>)>,
    revoked_tokens: BTreeSet<u64>,
    journal: MapJournal,
}

impl FirstMap {
    fn from_map(map: ClusterMap) -> Self {
        let convert_membership = |StorageMembership { epoch, members }| -> FirstMembership {
            (epoch, members.try_into().expect("format version 1 has only replicated groups"))
        };
        let groups = map.storage_groups.into_iter().map(|(id, group)| {
            let previous = group.previous.into_iter().map(convert_membership).collect();
            (id, (convert_membership(group.current), previous))
        });
        Self {
            settings: map.settings,
            nodes: map.nodes,
            raft_groups: map.raft_groups,
            storage_groups: groups.collect(),
            revoked_tokens: map.revoked_tokens,
            journal: map.journal,
        }
    }

    fn into_map(self, (version, formation_id): Prefix) -> ClusterMap {
        let convert_membership = |(epoch, members): FirstMembership| StorageMembership {
            epoch,
            members: members.into(),
        };
        let groups = self.storage_groups.into_iter().map(|(id, ((epoch, members), previous))| {
            let group = StorageGroup::new(RedundancyScheme::REPLICATED, epoch, members.into());
            let previous = previous.into_iter().map(convert_membership).collect();
            (id, StorageGroup { previous, ..group })
        });
        ClusterMap {
            version,
            formation_id,
            format_version: FIRST_FORMAT_VERSION,
            split_groups: BTreeMap::new(),
            settings: self.settings,
            nodes: self.nodes,
            raft_groups: self.raft_groups,
            storage_groups: groups.collect(),
            revoked_tokens: self.revoked_tokens,
            journal: self.journal,
        }
    }
}

impl Serialize for ClusterMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.format_version > FIRST_FORMAT_VERSION {
            (MARKER, Derived(self)).serialize(serializer)
        } else {
            let prefix = (self.version, self.formation_id);
            (prefix, FirstMap::from_map(self.clone())).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for ClusterMap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match Layout::<FirstMap, _>::deserialize(deserializer)? {
            Layout::First(prefix, map) => map.into_map(prefix),
            Layout::Second(Derived(map)) => map,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::Redundancy;
    use crate::codec;

    fn create_map(format_version: u32, scheme: RedundancyScheme) -> ClusterMap {
        let members = (1..=scheme.member_count() as u64).map(NodeId).collect();
        let mut group = StorageGroup::new(scheme, Epoch(5), members);
        group.previous.push(StorageMembership { epoch: Epoch(4), ..group.current.clone() });
        let storage_groups = [(StorageGroupId(9), group)].into();
        ClusterMap { version: 7, formation_id: 8, format_version, storage_groups, ..<_>::default() }
    }

    #[test]
    fn a_map_of_format_version_1_keeps_its_encoding() {
        let settings = [60, 0, 128, 128, 128, 128, 1, 60, 0, 120, 0];
        let groups = [1, 9, 5, 1, 2, 3, 1, 4, 1, 2, 3];
        let expected = [&[7, 8][..], &settings, &[0, 0], &groups, &[0, 0, 0]].concat();
        let map = create_map(1, RedundancyScheme::REPLICATED);
        assert_eq!(codec::encode(&map), expected);
        assert_eq!(codec::decode(&expected), Ok(map));
    }

    #[test]
    fn coded_groups_and_new_settings_are_decoded_unchanged() {
        let mut map = create_map(2, RedundancyScheme::CODED);
        assert_eq!(codec::decode(&codec::encode(&map)).as_ref(), Ok(&map));
        map.settings.redundancy = Redundancy::Replicated;
        assert_eq!(codec::decode(&codec::encode(&map)), Ok(map));
    }
}
