//! Replaces `crc-fast` while fuzzing, so that mutated bytes pass their checksums and get parsed.

pub fn crc32_iscsi(_data: &[u8]) -> u32 {
    0
}

pub enum CrcAlgorithm {
    Crc32Iscsi,
}

pub struct Digest;

impl Digest {
    pub fn new(_algorithm: CrcAlgorithm) -> Self {
        Self
    }

    pub fn update(&mut self, _data: &[u8]) {}

    pub fn finalize(&self) -> u64 {
        0
    }
}
