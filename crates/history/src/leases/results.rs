//! The stored results of one lease's requests (I2).

use std::ops::RangeInclusive;
use std::sync::Arc;

use piecelog_proto::log::PinnedVersion;
use piecelog_proto::{Error, FileId, RpcError, Sequence, Version};
use serde::{Deserialize, Serialize};

use super::sequence_map::SequenceMap;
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
    older: SequenceMap<StoredResult>,
}

impl ResultMap {
    pub fn len(&self) -> usize {
        self.older.len() + usize::from(self.newest.is_some())
    }

    pub fn get(&self, sequence: Sequence) -> Option<&StoredResult> {
        match &self.newest {
            Some((newest, result)) if *newest == sequence => Some(result),
            _ => self.older.get(sequence),
        }
    }

    pub fn get_mut(&mut self, sequence: Sequence) -> Option<&mut StoredResult> {
        match &mut self.newest {
            Some((newest, result)) if *newest == sequence => Some(result),
            _ => self.older.get_mut(sequence),
        }
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut StoredResult> {
        self.older.values_mut().chain(self.newest.iter_mut().map(|(_, result)| result))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Sequence, &StoredResult)> {
        self.older.iter().chain(self.newest.iter().map(|(sequence, result)| (*sequence, result)))
    }

    /// Iterates over the sequence, file and version of each pin.
    pub fn iter_pins(&self) -> impl Iterator<Item = (Sequence, FileId, Version)> {
        self.iter().filter_map(|(sequence, result)| match result {
            StoredResult::Holding(Resource::Pin { file, pinned }) => {
                Some((sequence, *file, pinned.version))
            }
            _ => None,
        })
    }

    /// Inserts an absent sequence.
    pub fn insert(&mut self, sequence: Sequence, result: StoredResult) {
        assert!(self.get(sequence).is_none(), "I2: the request {sequence} has run twice");
        if let Some((sequence, result)) = self.newest.replace((sequence, result)) {
            self.older.insert(sequence, result);
        }
    }

    /// Removes the results in `sequences` that satisfy `is_removed`, and returns their resources.
    pub(super) fn remove_results(
        &mut self,
        sequences: RangeInclusive<Sequence>,
        is_removed: impl Fn(&StoredResult) -> bool,
    ) -> Vec<Resource> {
        let newest =
            self.newest.take_if(|newest| sequences.contains(&newest.0) && is_removed(&newest.1));
        let mut resources = Vec::new();
        self.older.remove_values(sequences, is_removed, |result| {
            resources.extend(result.into_resource())
        });
        resources.extend(newest.and_then(|(_, result)| result.into_resource()));
        resources
    }
}
