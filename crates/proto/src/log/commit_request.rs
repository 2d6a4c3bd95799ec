//! The request that commits, and the short form in which it and its response usually travel.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Commit, CommitResult, LeaseHandle};
use crate::codec::{self, DecodeError, compact};
use crate::{GroupId, Request, Role, RpcError};

/// Creates the next version of a file.
///
/// The response `None` means that the group has declined the commit, because of `inline_data` or
/// `leases`. That is a stored result, which proves that no attempt has taken effect or will (I2).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitRequest {
    #[serde(with = "compact")]
    pub commit: Commit,
    /// The data of an [inline](super::inline) write, whose record has no pieces and refers to it as
    /// piece 0. If the group declines it, the client must upload the data.
    pub inline_data: Option<Bytes>,
    /// The group declines the commit if one of these has ended before the request arrives.
    pub leases: Vec<(GroupId, LeaseHandle)>,
}

impl From<Commit> for CommitRequest {
    fn from(commit: Commit) -> Self {
        Self { commit, inline_data: None, leases: Vec::new() }
    }
}

/// A message with further fields takes the tagged form, which every recipient also accepts.
impl Request for CommitRequest {
    const METHOD: u16 = 303;
    const NAME: &'static str = "Commit";
    const ROLE: Role = Role::Writer;
    type Response = Option<CommitResult>;

    fn encode_body(&self, buffer: &mut Vec<u8>) {
        match self {
            Self { commit, inline_data, leases } if leases.is_empty() => {
                compact::encode_short_form(&(commit, inline_data), buffer)
            }
            _ => codec::encode_into(self, buffer),
        }
    }

    fn decode_body(body: &[u8]) -> Result<Self, DecodeError> {
        let [compact::SHORT_FORM_MARKER, fields @ ..] = body else { return codec::decode(body) };
        let (commit, inline_data) = compact::decode(fields)?;
        Ok(Self { commit, inline_data, leases: Vec::new() })
    }

    fn encode_response(response: &Self::Response, buffer: &mut Vec<u8>) {
        match response {
            Some(CommitResult { version, previous_size, fence_count }) => {
                compact::encode_short_form(&(version, previous_size, fence_count), buffer)
            }
            None => codec::encode_into(&Ok::<_, RpcError>(response), buffer),
        }
    }

    fn decode_response(body: &[u8]) -> Result<Result<Self::Response, RpcError>, DecodeError> {
        let [compact::SHORT_FORM_MARKER, fields @ ..] = body else { return codec::decode(body) };
        let (version, previous_size, fence_count) = compact::decode(fields)?;
        Ok(Ok(Some(CommitResult { version, previous_size, fence_count })))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::{Change, RequestHeader};
    use crate::{FileId, FileKey, LeaseId, Sequence, Version};

    #[test]
    fn both_forms_give_the_same_message() {
        let (lease, file) = (LeaseId(3).into(), FileKey { group: GroupId(1), id: FileId(2) });
        let header = RequestHeader { lease, sequence: Sequence(4), settled: Default::default() };
        let commit = Commit { header, file, fence_count: 5, change: Change::Truncate { size: 6 } };
        for leases in [vec![], vec![(GroupId(7), lease)]] {
            let (commit, mut body) = (commit.clone(), Vec::new());
            let request = CommitRequest { commit, inline_data: Some("data".into()), leases };
            request.encode_body(&mut body);
            assert_eq!(body[0] == compact::SHORT_FORM_MARKER, request.leases.is_empty());
            for body in [body, codec::encode(&request)] {
                assert_eq!(CommitRequest::decode_body(&body).as_ref(), Ok(&request));
            }
        }
        let result = CommitResult { version: Version(1), previous_size: 2, fence_count: 3 };
        for response in [Some(result), None] {
            let mut body = Vec::new();
            CommitRequest::encode_response(&response, &mut body);
            for body in [body, codec::encode(&Ok::<_, RpcError>(response))] {
                assert_eq!(CommitRequest::decode_response(&body), Ok(Ok(response)));
            }
        }
    }
}
