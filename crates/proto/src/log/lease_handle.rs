//! The proof that a request comes from the holder of its lease.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::LeaseId;

/// Random bytes that only the holder of a lease and the nodes know.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseSecret(pub [u8; 8]);

impl fmt::Debug for LeaseSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LeaseSecret(..)")
    }
}

/// Names a lease in a request. The ID alone proves nothing, because every piece ID contains it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseHandle {
    pub id: LeaseId,
    /// `None` if the lease was opened without one.
    pub secret: Option<LeaseSecret>,
}

impl From<LeaseId> for LeaseHandle {
    fn from(id: LeaseId) -> Self {
        Self { id, secret: None }
    }
}
