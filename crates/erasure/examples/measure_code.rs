//! Prints the cost of several codes and size thresholds, for the write sizes of `bench forecast`.
#![allow(clippy::disallowed_methods, reason = "the benchmark does not run in the simulator")]

use std::hint::black_box;
use std::time::Instant;

use piecelog_erasure::{encode_piece, rebuild_shard};

/// The piece store pads each copy or shard to a multiple of this size.
const BLOCK_BYTES: usize = 4096;
const SIZE_COUNT: u32 = 2000;

/// Returns the shortest time of many calls, in microseconds.
fn measure_call<T>(call: impl Fn() -> T) -> f64 {
    let durations = (0..200).map(|_| {
        let start_time = Instant::now();
        black_box(call());
        start_time.elapsed()
    });
    durations.min().unwrap_or_default().as_secs_f64() * 1e6
}

fn main() {
    let data: Vec<_> = (0..1 << 20).map(|index| (index % 251) as u8).collect();
    let sizes = (0..SIZE_COUNT)
        .map(|index| (1e3 * 215_f64.powf(f64::from(index) / f64::from(SIZE_COUNT))) as usize);
    let user_bytes = sizes.clone().sum::<usize>() as f64;
    for data_count in [4, 6, 8, 10] {
        let encode = |length: usize| encode_piece(&data[..length], data_count, 2);
        for length in [64 << 10, 1 << 20] {
            let shards = encode(length);
            println!(
                "{data_count}+2, {length} bytes: encode {:.1} µs, rebuild {:.1} µs",
                measure_call(|| encode(length)),
                measure_call(|| rebuild_shard(&shards[2..], 0)),
            );
        }
        for threshold in [4 << 10, 8 << 10, 16 << 10, 32 << 10, 64 << 10, 1 << 20] {
            let list_lengths = |size| match size >= threshold {
                true => encode(size).iter().map(|shard| shard.data.len()).collect(),
                false => vec![size; 3],
            };
            let lengths: Vec<_> = sizes.clone().flat_map(list_lengths).collect();
            let padded = lengths.iter().map(|length| length.max(&1).next_multiple_of(BLOCK_BYTES));
            println!(
                "  coded from {threshold} bytes: sent {:.2}, padded {:.2}, requests per write {:.2}",
                lengths.iter().sum::<usize>() as f64 / user_bytes,
                padded.sum::<usize>() as f64 / user_bytes,
                lengths.len() as f64 / f64::from(SIZE_COUNT),
            );
        }
    }
}
