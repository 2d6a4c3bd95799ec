//! The proof that a request comes from the holder of its lease.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::LeaseId;

/// Precedes the encoding of a handle with a secret. No lease has this ID.
const SECRET_MARKER: LeaseId = LeaseId(0);

/// Random bytes that only the holder of a lease and the nodes know.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseSecret(pub [u8; 8]);

impl fmt::Debug for LeaseSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LeaseSecret(..)")
    }
}

/// Names a lease in a request. The ID alone proves nothing, because every piece ID contains it.
///
/// Without a secret, it has the encoding of its ID, as in format version 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseHandle {
    pub id: LeaseId,
    /// `None` for a lease from [`super::OpenLease`].
    pub secret: Option<LeaseSecret>,
}

impl From<LeaseId> for LeaseHandle {
    fn from(id: LeaseId) -> Self {
        Self { id, secret: None }
    }
}

impl Serialize for LeaseHandle {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.secret {
            Some(secret) => (SECRET_MARKER, self.id, secret).serialize(serializer),
            None => (self.id,).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for LeaseHandle {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, HandleVisitor)
    }
}

struct HandleVisitor;

impl<'de> Visitor<'de> for HandleVisitor {
    type Value = LeaseHandle;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a lease handle")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<LeaseHandle, A::Error> {
        match fields.next_element()?.ok_or_else(|| Error::missing_field("id"))? {
            SECRET_MARKER => {
                let (id, secret) =
                    fields.next_element()?.ok_or_else(|| Error::missing_field("secret"))?;
                Ok(LeaseHandle { id, secret: Some(secret) })
            }
            id => Ok(id.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn handle_without_a_secret_has_the_encoding_of_its_id() {
        let id = LeaseId(300);
        assert_eq!(encode(&LeaseHandle::from(id)), encode(&id));
        for secret in [None, Some(LeaseSecret([7; 8]))] {
            let fields = (LeaseHandle { id, secret }, 5_u8);
            assert_eq!(decode(&encode(&fields)), Ok(fields));
        }
    }
}
