//! Random sizes, offsets and arrival times.

use std::ops::Range;
use std::str::FromStr;

use anyhow::ensure;
use clap::{Args, ValueEnum};
use piecelog_proto::ByteRange;
use rand::Rng;
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};

use crate::arguments::parse_size;
use crate::clock::Timestamp;

/// A payload is generated in memory, so its size is limited.
pub const MAX_OPERATION_BYTES: u64 = 1 << 30;
const ZIPF_EXPONENT: f64 = 0.99;
/// A prime above every slot count, so multiplication by it permutes the slots.
const SCATTER_MULTIPLIER: u128 = 11_400_714_819_323_198_549;

/// A log-uniform distribution of sizes, written `SIZE` or `MIN..MAX`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SizeDistribution {
    pub min: u64,
    pub max: u64,
}

impl SizeDistribution {
    pub fn generate_size(self, rng: &mut impl Rng) -> u64 {
        let ratio = self.max as f64 / self.min as f64;
        ((self.min as f64 * ratio.powf(rng.random())) as u64).clamp(self.min, self.max)
    }
}

impl FromStr for SizeDistribution {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (min, max) = text.split_once("..").unwrap_or((text, text));
        let (min, max) = (parse_size(min)?, parse_size(max)?);
        if min > max || max > MAX_OPERATION_BYTES {
            return Err(format!(
                "expected minimum {min} <= maximum {max} <= {MAX_OPERATION_BYTES}"
            ));
        }
        Ok(Self { min, max })
    }
}

#[derive(Clone, Copy, Debug, ValueEnum, Serialize, Deserialize)]
pub enum OffsetPattern {
    /// Zipf 0.99; all clients share the hot ranges, which are spread over the file
    Skewed,
    Uniform,
    /// Client i of N accesses the records i, i + N, i + 2N and so on
    Interleaved,
    /// Each client accesses consecutive records, starting in its own part of the file
    Sequential,
}

#[derive(Clone, Copy, Debug, Args, Serialize, Deserialize)]
pub struct OffsetArguments {
    /// The distribution of offsets
    #[arg(long, value_enum, default_value = "skewed")]
    pub offsets: OffsetPattern,
    /// Round offsets down to a multiple of this size
    #[arg(long, default_value = "1", value_parser = parse_size)]
    pub align: u64,
}

/// Generates the ranges that clients access in one file.
#[derive(Clone, Copy, Debug)]
pub struct RangeDistribution {
    arguments: OffsetArguments,
    sizes: SizeDistribution,
    file_size: u64,
    /// The file is divided into slots of the largest size, which the patterns choose from.
    slot_count: u64,
    ranks: Zipf<f64>,
}

/// A client's position in the interleaved and sequential patterns.
#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    client_index: u64,
    client_count: u64,
    access_count: u64,
}

impl Cursor {
    pub fn new(client_index: u64, client_count: u64) -> Self {
        Self { client_index, client_count, access_count: 0 }
    }
}

impl RangeDistribution {
    pub fn new(
        arguments: OffsetArguments,
        sizes: SizeDistribution,
        file_size: u64,
    ) -> anyhow::Result<Self> {
        ensure!(sizes.max <= file_size, "size {} exceeds --file-size {file_size}", sizes.max);
        let slot_count = file_size / sizes.max;
        let ranks = Zipf::new(slot_count as f64, ZIPF_EXPONENT)?;
        Ok(Self { arguments, sizes, file_size, slot_count, ranks })
    }

    /// Returns `length` bytes around an offset of this distribution.
    pub fn generate_surrounding_range(&self, length: u64, rng: &mut impl Rng) -> ByteRange {
        let mut cursor = Cursor::new(rng.random_range(0..self.slot_count), self.slot_count);
        let center = self.generate_range(&mut cursor, rng).start;
        let start = center.saturating_sub(length / 2).min(self.file_size.saturating_sub(length));
        ByteRange::new(start, start + length)
    }

    pub fn generate_range(&self, cursor: &mut Cursor, rng: &mut impl Rng) -> ByteRange {
        let length = self.sizes.generate_size(rng);
        let (slot_bytes, max_offset) = (self.sizes.max, self.file_size - length);
        let Cursor { client_index, client_count, access_count } = *cursor;
        cursor.access_count += 1;
        let offset = match self.arguments.offsets {
            OffsetPattern::Skewed => {
                let rank = rng.sample(self.ranks) as u128;
                let slot = (rank * SCATTER_MULTIPLIER % u128::from(self.slot_count)) as u64;
                (slot * slot_bytes + rng.random_range(0..slot_bytes)).min(max_offset)
            }
            OffsetPattern::Uniform => rng.random_range(0..=max_offset),
            OffsetPattern::Interleaved => {
                (client_index + access_count * client_count) % self.slot_count * slot_bytes
            }
            OffsetPattern::Sequential => {
                let first_slot = client_index * self.slot_count.div_ceil(client_count);
                (first_slot + access_count) % self.slot_count * slot_bytes
            }
        };
        let start = offset - offset % self.arguments.align;
        ByteRange::new(start, start + length)
    }
}

/// The arrival times of a Poisson process, given the number of arrivals in an interval.
pub struct Arrivals {
    end: Timestamp,
    remaining_us: f64,
    pub remaining_count: u64,
}

impl Arrivals {
    pub fn new(interval: &Range<Timestamp>, rate: f64) -> Self {
        let seconds = (interval.end - interval.start).as_secs_f64();
        let remaining_count = (seconds * rate).round() as u64;
        Self { end: interval.end, remaining_us: seconds * 1e6, remaining_count }
    }

    pub fn generate_time(&mut self, rng: &mut impl Rng) -> Option<Timestamp> {
        if self.remaining_count == 0 {
            return None;
        }
        // The largest of n uniform variables is distributed as the n-th root of one.
        self.remaining_us *= rng.random::<f64>().powf(1.0 / self.remaining_count as f64);
        self.remaining_count -= 1;
        Some(Timestamp(self.end.0.saturating_sub(self.remaining_us.ceil() as u64)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    const FILE_SIZE: u64 = 1 << 30;

    fn generate_ranges(offsets: OffsetPattern, align: u64, sizes: &str) -> Vec<ByteRange> {
        let arguments = OffsetArguments { offsets, align };
        let distribution =
            RangeDistribution::new(arguments, sizes.parse().unwrap(), FILE_SIZE).unwrap();
        let (mut cursor, mut rng) = (Cursor::new(2, 5), SmallRng::seed_from_u64(1));
        (0..100_000).map(|_| distribution.generate_range(&mut cursor, &mut rng)).collect()
    }

    #[test]
    fn default_sizes_have_a_mean_of_40_kb_and_stay_in_the_file() {
        for &pattern in OffsetPattern::value_variants() {
            let ranges = generate_ranges(pattern, 1, "1KB..215KB");
            let mean = ranges.iter().map(|range| range.len()).sum::<u64>() / ranges.len() as u64;
            assert!((39_000..41_000).contains(&mean), "{mean}");
            assert!(ranges.iter().all(|range| range.end <= FILE_SIZE));
        }
    }

    #[test]
    fn skewed_aligned_offsets_follow_zipf() {
        let mut counts = BTreeMap::<u64, u32>::new();
        for range in generate_ranges(OffsetPattern::Skewed, 4096, "4KiB") {
            assert_eq!((range.start % 4096, range.len()), (0, 4096));
            *counts.entry(range.start).or_default() += 1;
        }
        // The first of 262,144 ranks has a probability of 7.2%.
        assert!((6800..7600).contains(counts.values().max().unwrap()));
    }

    #[test]
    fn arrivals_are_ordered_and_have_the_exact_rate() {
        let mut arrivals = Arrivals::new(&(Timestamp(0)..Timestamp(2_000_000)), 5000.0);
        let mut rng = SmallRng::seed_from_u64(1);
        let times: Vec<_> = std::iter::from_fn(|| arrivals.generate_time(&mut rng)).collect();
        assert_eq!(times.len(), 10_000);
        assert!(times.is_sorted());
        assert!((950_000..1_050_000).contains(&times[5000].0));
    }
}
