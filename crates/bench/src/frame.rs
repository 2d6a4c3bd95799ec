//! Length-prefixed messages, for the pipes to worker processes and for record files.

use std::io::{self, BufRead, Write};

use anyhow::{Context, ensure};
use piecelog_proto::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

const MAX_FRAME_BYTES: usize = 256 << 20;

pub fn write_frame(output: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let body = codec::compact::encode(message);
    output.write_all(&[&(body.len() as u32).to_le_bytes(), &body[..]].concat())?;
    output.flush()
}

/// Returns `None` at the end of the input.
pub fn read_frame<T: DeserializeOwned>(input: &mut impl BufRead) -> anyhow::Result<Option<T>> {
    if input.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut prefix = [0; 4];
    input.read_exact(&mut prefix).context("the frame length is truncated")?;
    let length = u32::from_le_bytes(prefix) as usize;
    ensure!(length <= MAX_FRAME_BYTES, "frame length {length} exceeds the limit {MAX_FRAME_BYTES}");
    let mut body = vec![0; length];
    input.read_exact(&mut body).context("the frame is truncated")?;
    Ok(Some(codec::compact::decode(&body).context("the frame is malformed")?))
}
