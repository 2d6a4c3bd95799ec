//! Binds each request type to its method number, required role and response type.
//!
//! Method numbers by service: 100 membership, 200 namespace, 300 log, 400 storage,
//! 500 reclamation, 600 compaction, 700 Raft, 800 repair, 900 publication, 1000 gateway.

use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::RpcError;
use crate::codec::{self, DecodeError};

/// What a token permits. Each role includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Reader,
    Writer,
    Admin,
    Node,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// A message that can be sent as a remote call.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: u16;
    const NAME: &'static str;
    /// The lowest role that may send this request.
    const ROLE: Role;
    type Response: Serialize + DeserializeOwned + Send + 'static;

    /// Returns the lowest role that may send these arguments. It is at least `ROLE`.
    fn get_required_role(&self) -> Role {
        Self::ROLE
    }

    /// This function and the next three use the tagged encoding, unless a request has a
    /// [short form](codec::compact::SHORT_FORM_MARKER).
    fn encode_body(&self, buffer: &mut Vec<u8>) {
        codec::encode_into(self, buffer);
    }

    fn decode_body(body: &[u8]) -> Result<Self, DecodeError> {
        codec::decode(body)
    }

    fn encode_response(response: &Self::Response, buffer: &mut Vec<u8>) {
        codec::encode_into(&Ok::<_, RpcError>(response), buffer);
    }

    fn decode_response(body: &[u8]) -> Result<Result<Self::Response, RpcError>, DecodeError> {
        codec::decode(body)
    }
}

/// Implements [`Request`] for each row `number, Role: RequestType => ResponseType;`.
#[macro_export]
macro_rules! define_methods {
    ($($method:literal, $role:ident: $request:ty => $response:ty;)*) => {$(
        impl $crate::Request for $request {
            const METHOD: u16 = $method;
            const NAME: &'static str = stringify!($request);
            const ROLE: $crate::Role = $crate::Role::$role;
            type Response = $response;
        }
    )*};
}
