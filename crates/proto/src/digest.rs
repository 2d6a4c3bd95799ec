//! The hashes with which replicas compare their logs and states. They detect accidents, not attacks.

use serde::Serialize;
use twox_hash::XxHash3_64;

use crate::codec::compact;

pub fn compute_hash(seed: u64, data: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, data)
}

/// The digest of a set of records: the sum of their hashes. It does not depend on their order, so
/// the digest of an unchanged subset can be reused.
#[derive(Default)]
pub struct SetDigest {
    sum: u64,
    buffer: Vec<u8>,
}

impl SetDigest {
    /// Adds a record of the type `kind`. `fields` must be a tuple of numbers, strings and IDs,
    /// because a field that a later release adds to a struct would change the hash.
    pub fn add_record(&mut self, kind: &str, fields: impl Serialize) {
        self.buffer.clear();
        compact::encode_into(&(kind, fields), &mut self.buffer);
        self.sum = self.sum.wrapping_add(compute_hash(0, &self.buffer));
    }

    pub fn value(&self) -> u64 {
        self.sum
    }
}
