//! The stored results of one lease's requests (I2).

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use piecelog_proto::log::PinnedVersion;
use piecelog_proto::{Error, FileId, RpcError, Sequence};
use serde::{Deserialize, Deserializer, Serialize};

use crate::Output;

/// The result of a request, which is kept until its sequence is settled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StoredResult {
    Succeeded(Output),
    Failed(Arc<Error>),
    Holding(Resource),
}

/// What a request holds until its sequence is settled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Resource {
    Pin { file: FileId, pinned: PinnedVersion },
    CollectiveRank { file: FileId, name: Arc<str> },
    LockWait { file: FileId },
}

impl StoredResult {
    pub fn to_response(&self) -> Result<Output, RpcError> {
        match self {
            Self::Succeeded(output) => Ok(*output),
            Self::Failed(error) => Err(Error::clone(error).into()),
            Self::Holding(Resource::Pin { pinned, .. }) => Ok(Output::Pinned(*pinned)),
            Self::Holding(Resource::CollectiveRank { .. } | Resource::LockWait { .. }) => {
                Ok(Output::Pending)
            }
        }
    }

    fn into_resource(self) -> Option<Resource> {
        match self {
            Self::Holding(resource) => Some(resource),
            Self::Succeeded(_) | Self::Failed(_) => None,
        }
    }
}

impl From<Error> for StoredResult {
    fn from(error: Error) -> Self {
        Self::Failed(Arc::new(error))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ResultMap {
    /// The newest result is inline, because most leases have no other.
    newest: Option<(Sequence, StoredResult)>,
    /// Sorted by sequence. Results are added near its back, and removed near its front.
    #[serde(deserialize_with = "deserialize_sorted")]
    older: VecDeque<(Sequence, StoredResult)>,
}

fn deserialize_sorted<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<VecDeque<(Sequence, StoredResult)>, D::Error> {
    BTreeMap::deserialize(deserializer).map(VecDeque::from_iter)
}

impl ResultMap {
    pub fn len(&self) -> usize {
        self.older.len() + usize::from(self.newest.is_some())
    }

    pub fn get(&self, sequence: Sequence) -> Option<&StoredResult> {
        match &self.newest {
            Some((newest, result)) if *newest == sequence => Some(result),
            _ => self.find_older(sequence).ok().map(|index| &self.older[index].1),
        }
    }

    pub fn get_mut(&mut self, sequence: Sequence) -> Option<&mut StoredResult> {
        let index = self.find_older(sequence).ok();
        match &mut self.newest {
            Some((newest, result)) if *newest == sequence => Some(result),
            _ => index.map(|index| &mut self.older[index].1),
        }
    }

    pub fn values(&self) -> impl Iterator<Item = &StoredResult> {
        self.older.iter().chain(&self.newest).map(|(_, result)| result)
    }

    /// Inserts an absent sequence.
    pub fn insert(&mut self, sequence: Sequence, result: StoredResult) {
        if let Some(previous) = self.newest.replace((sequence, result)) {
            let (Ok(index) | Err(index)) = self.find_older(previous.0);
            self.older.insert(index, previous);
        }
    }

    fn find_older(&self, sequence: Sequence) -> Result<usize, usize> {
        if self.older.back().is_none_or(|last| last.0 < sequence) {
            return Err(self.older.len());
        }
        self.older.binary_search_by_key(&sequence, |item| item.0)
    }

    /// Removes the results in `sequences` that satisfy `is_removed`, and returns their resources.
    pub(super) fn remove_results(
        &mut self,
        sequences: impl RangeBounds<Sequence>,
        is_removed: impl Fn(&StoredResult) -> bool,
    ) -> Vec<Resource> {
        let newest =
            self.newest.take_if(|newest| sequences.contains(&newest.0) && is_removed(&newest.1));
        let is_from_start =
            |sequence| (sequences.start_bound(), Bound::Unbounded).contains(&sequence);
        let mut index = self.older.partition_point(|item| !is_from_start(item.0));
        let mut resources = Vec::new();
        while let Some((_, result)) =
            self.older.get(index).filter(|item| sequences.contains(&item.0))
        {
            if is_removed(result) {
                resources.extend(self.older.remove(index).and_then(|item| item.1.into_resource()));
            } else {
                index += 1;
            }
        }
        if self.older.capacity() > 8 * (self.older.len() + 2) {
            self.older.shrink_to(2 * self.older.len());
        }
        resources.extend(newest.and_then(|item| item.1.into_resource()));
        resources
    }
}
