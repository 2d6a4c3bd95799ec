//! Signs and verifies the capabilities with which restricted tokens use storage nodes.

use std::fmt;

use piecelog_proto::access::Capability;
use piecelog_proto::storage::{FetchParts, UploadPart};
use piecelog_proto::{GroupId, LeaseId, PieceId, Result, format_error};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

/// A key for SipHash-2-4 that only nodes know. Each guess of a 64-bit capability takes a request.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct CapabilityKey(pub [u8; 16]);

impl CapabilityKey {
    pub fn sign_fetches(&self, PieceId { group, lease, sequence }: PieceId) -> Capability {
        self.sign_numbers([group.0.into(), lease.0, sequence.0])
    }

    pub fn sign_uploads(&self, group: GroupId, lease: LeaseId) -> Capability {
        self.sign_numbers([group.0.into(), lease.0])
    }

    pub(crate) fn verify_fetch(&self, request: &FetchParts) -> Result<()> {
        let mut capabilities = request.capabilities.iter().copied();
        let mut pieces = request.parts.iter().map(|(fragment, _)| fragment.piece);
        match pieces.find(|&piece| capabilities.next() != Some(self.sign_fetches(piece))) {
            Some(piece) => {
                Err(format_error!(PermissionDenied, "no capability permits reading piece {piece}"))
            }
            None => Ok(()),
        }
    }

    pub(crate) fn verify_upload(
        &self,
        UploadPart { piece, capability, .. }: &UploadPart,
    ) -> Result<()> {
        if *capability == Some(self.sign_uploads(piece.group, piece.lease)) {
            return Ok(());
        }
        Err(format_error!(PermissionDenied, "no capability permits uploading piece {piece}"))
    }

    /// The length of the message distinguishes the kinds of capability.
    fn sign_numbers<const N: usize>(&self, numbers: [u64; N]) -> Capability {
        let message = numbers.map(u64::to_le_bytes);
        Capability(SipHasher24::new_with_key(&self.0).hash(message.as_flattened()))
    }
}

impl fmt::Debug for CapabilityKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CapabilityKey(..)")
    }
}
