//! The first request of a FUSE connection.

use fuser::{InitFlags, KernelConfig};
use serde::{Deserialize, Serialize};

const FUSE_INIT: u32 = 26;

/// What the kernel has offered in its first request, which it never repeats.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct KernelOffer {
    version: [u32; 2],
    flags: u64,
}

impl KernelOffer {
    pub(crate) fn new(config: &KernelConfig) -> Self {
        let version = config.kernel_abi();
        Self { version: [version.0, version.1], flags: config.capabilities().bits() }
    }

    /// Linux has `FUSE_NOTIFY_RESEND` from 6.9.
    pub(crate) fn can_resend(self) -> bool {
        InitFlags::from_bits_retain(self.flags).contains(InitFlags::FUSE_HAS_RESEND)
    }

    /// Returns a `fuse_in_header` and a `fuse_init_in`.
    pub(crate) fn build_request(self) -> Vec<u8> {
        let mut words = [0; 26];
        words[..2].copy_from_slice(&[size_of::<[u32; 26]>() as u32, FUSE_INIT]);
        let ([major, minor], flags) = (self.version, self.flags | InitFlags::FUSE_INIT_EXT.bits());
        words[10..15].copy_from_slice(&[major, minor, 0, flags as u32, (flags >> 32) as u32]);
        words.into_iter().flat_map(u32::to_ne_bytes).collect()
    }
}
