//! A proxy that adds an unknown field to the structs of every message, as a later release would.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use minicbor::data::Type;
use minicbor::{Decoder, Encoder};
use piecelog_proto::checksum::compute_checksum;
use piecelog_proto::codec::compact::SHORT_FORM_MARKER;
use piecelog_rpc::inspect_frame;
use piecelog_runtime::{Environment, Stream};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split};

/// The first fields of a duration and of a range, which belong to the standard library.
const STANDARD_KEYS: [&str; 2] = ["secs", "start"];

pub static ADDED_FIELD_COUNT: AtomicU64 = AtomicU64::new(0);

pub fn add_fields_in_transit(process: &Environment, stream: Box<dyn Stream>) -> Box<dyn Stream> {
    let (caller, proxy) = duplex(1 << 16);
    let ((responses, node), (requests, client)) = (split(stream), split(proxy));
    let task = process.spawn(async move {
        let _ = tokio::try_join!(forward_frames(requests, node), forward_frames(responses, client));
    });
    task.detach();
    Box::new(caller)
}

async fn forward_frames(
    mut input: impl AsyncRead + Unpin,
    mut output: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut buffer = Vec::new();
    while input.read_buf(&mut buffer).await? > 0 {
        while let Some((length, _)) = inspect_frame(&buffer) {
            output.write_all(&extend_frame(&buffer[..length])).await?;
            buffer.drain(..length);
        }
        output.flush().await?;
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}

/// A frame starts with its checksum, its body length and its payload length.
fn extend_frame(frame: &[u8]) -> Vec<u8> {
    let read_length = |offset| u32::from_le_bytes(*frame[offset..].first_chunk().unwrap()) as usize;
    let (rest, payload) = frame.split_at(frame.len() - read_length(8));
    let (header, body) = rest.split_at(rest.len() - read_length(4));
    if body.first() == Some(&SHORT_FORM_MARKER) {
        return frame.to_vec();
    }
    let (mut extended, mut decoder) = (header.to_vec(), Decoder::new(body));
    while decoder.position() < body.len() {
        extend_value(&mut decoder, &mut extended);
    }
    let body_length = (extended.len() - header.len()) as u32;
    extended[4..8].copy_from_slice(&body_length.to_le_bytes());
    let checksum = compute_checksum(&extended[4..]);
    extended[..4].copy_from_slice(&checksum.to_le_bytes());
    [&extended, payload].concat()
}

fn extend_value(input: &mut Decoder, output: &mut Vec<u8>) {
    let start = input.position();
    let child_count = match input.datatype().unwrap() {
        Type::Array => input.array().unwrap().unwrap(),
        Type::Map => {
            let length = input.map().unwrap().unwrap();
            // A map with one entry may be an enum, and one with other keys is a collection.
            if length > 1 && input.probe().str().is_ok_and(|key| !STANDARD_KEYS.contains(&key)) {
                ADDED_FIELD_COUNT.fetch_add(1, Ordering::Relaxed);
                let mut encoder = Encoder::new(&mut *output);
                encoder.map(length + 1).unwrap().str("added_field").unwrap();
                encoder.encode([("text", 1_u64 << 40)]).unwrap();
                return (0..2 * length).for_each(|_| extend_value(input, output));
            }
            2 * length
        }
        _ => input.skip().map(|()| 0).unwrap(),
    };
    output.extend(&input.input()[start..input.position()]);
    (0..child_count).for_each(|_| extend_value(input, output));
}
