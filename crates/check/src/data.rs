//! Byte strings as runs of arithmetic progressions.
//!
//! The encoding is lossless for any bytes. It is compact for holes and for the recording
//! workload's payloads, so a history can hold every byte that was written and read.

use piecelog_proto::limits::MAX_FILE_BYTES;
use rand::Rng;
use serde::{Deserialize, Serialize};

/// A prime, so that a payload that is shifted by a power of two differs from the original.
const MODULUS: u8 = 251;

/// `length` bytes, of which byte `i` is `(first + i * step) % 251`, or `first` if `step` is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "(u8, u8, u64)", into = "(u8, u8, u64)")]
struct Run {
    first: u8,
    step: u8,
    length: u64,
}

impl Run {
    fn get_byte(self, index: u64) -> u8 {
        let sum = u64::from(self.first) + index % u64::from(MODULUS) * u64::from(self.step);
        if self.step == 0 { self.first } else { (sum % u64::from(MODULUS)) as u8 }
    }

    fn slice(self, start: u64, end: u64) -> Self {
        Self { first: self.get_byte(start), length: end - start, ..self }
    }

    /// Returns the longest run with which the non-empty `bytes` start.
    fn from_prefix(bytes: &[u8]) -> Self {
        let step = match *bytes {
            [first, second, ..] if first.max(second) < MODULUS => {
                (i16::from(second) - i16::from(first)).rem_euclid(MODULUS.into()) as u8
            }
            _ => 0,
        };
        let run = Self { first: bytes[0], step, length: 0 };
        let matches = (0..).zip(bytes).take_while(|&(index, &byte)| run.get_byte(index) == byte);
        Self { length: matches.count() as u64, ..run }
    }
}

impl TryFrom<(u8, u8, u64)> for Run {
    type Error = String;

    fn try_from((first, step, length): (u8, u8, u64)) -> Result<Self, String> {
        if (step != 0 && first.max(step) >= MODULUS) || !(1..=MAX_FILE_BYTES).contains(&length) {
            return Err(format!("run [{first}, {step}, {length}] is out of range"));
        }
        Ok(Self { first, step, length })
    }
}

impl From<Run> for (u8, u8, u64) {
    fn from(run: Run) -> Self {
        (run.first, run.step, run.length)
    }
}

/// A byte string. `==` compares the encodings; [`Data::find_difference`] compares the bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Data(Vec<Run>);

impl Data {
    /// Returns one of 62,750 distinct payloads of `length` bytes.
    pub fn generate(length: u64, rng: &mut impl Rng) -> Self {
        let mut data = Self::default();
        data.push_run(Run {
            first: rng.random_range(0..MODULUS),
            step: rng.random_range(1..MODULUS),
            length,
        });
        data
    }

    pub fn from_bytes(mut bytes: &[u8]) -> Self {
        let mut runs = Vec::new();
        while !bytes.is_empty() {
            let run = Run::from_prefix(bytes);
            bytes = &bytes[run.length as usize..];
            runs.push(run);
        }
        Self(runs)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.0
            .iter()
            .flat_map(|&run| (0..run.length).map(move |index| run.get_byte(index)))
            .collect()
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(|run| run.length).fold(0, u64::saturating_add)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn get_byte(&self, mut index: u64) -> Option<u8> {
        for run in &self.0 {
            if index < run.length {
                return Some(run.get_byte(index));
            }
            index -= run.length;
        }
        None
    }

    /// Returns the index of the last byte that is not zero.
    pub(crate) fn find_last_nonzero(&self) -> Option<u64> {
        let mut start = self.len();
        self.0.iter().rev().find_map(|run| {
            start = start.saturating_sub(run.length);
            // A progression that ends with two zeros has only zeros.
            let index = (0..run.length).rev().take(2).find(|&index| run.get_byte(index) != 0);
            Some(start + index?)
        })
    }

    /// Returns up to `length` bytes from `offset` on, like a read of a file.
    #[must_use]
    pub fn slice(&self, offset: u64, length: u64) -> Self {
        let mut slice = Self::default();
        let (mut start, mut end) = (offset, offset.saturating_add(length));
        for run in &self.0 {
            slice.push_run(run.slice(start.min(run.length), end.min(run.length)));
            (start, end) = (start.saturating_sub(run.length), end.saturating_sub(run.length));
        }
        slice
    }

    /// Returns the first `size` bytes, padded with zeros.
    #[must_use]
    pub fn resize(&self, size: u64) -> Self {
        let mut data = self.slice(0, size);
        data.push_run(Run { first: 0, step: 0, length: size - data.len() });
        data
    }

    /// Returns the result of writing `data` at `offset`.
    #[must_use]
    pub fn overwrite(&self, offset: u64, data: &Self) -> Self {
        if data.is_empty() {
            return self.clone();
        }
        let mut result = self.resize(offset);
        let suffix = self.slice(offset.saturating_add(data.len()), u64::MAX);
        data.0.iter().chain(&suffix.0).for_each(|&run| result.push_run(run));
        result
    }

    /// Returns the index of the first byte that differs, or that only one of the strings has.
    pub fn find_difference(&self, other: &Self) -> Option<u64> {
        let mut stacks = [self, other].map(|data| data.0.iter().rev().copied().collect::<Vec<_>>());
        let mut position = 0u64;
        loop {
            let (left, right) = match stacks.each_mut().map(Vec::pop) {
                [Some(left), Some(right)] => (left, right),
                [None, None] => return None,
                _ => return Some(position),
            };
            // Two progressions are equal if their first two bytes are.
            let length = left.length.min(right.length);
            if let Some(index) =
                (0..length.min(2)).find(|&index| left.get_byte(index) != right.get_byte(index))
            {
                return Some(position.saturating_add(index));
            }
            for (stack, run) in stacks.iter_mut().zip([left, right]) {
                stack.extend((length < run.length).then(|| run.slice(length, run.length)));
            }
            position = position.saturating_add(length);
        }
    }

    fn push_run(&mut self, run: Run) {
        match self.0.last_mut() {
            _ if run.length == 0 => {}
            Some(last) if last.step == run.step && last.get_byte(last.length) == run.first => {
                last.length = last.length.saturating_add(run.length);
            }
            _ => self.0.push(run),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::Data;

    fn generate_bytes() -> impl Strategy<Value = Vec<u8>> {
        vec(prop_oneof![0..3u8, 249..=255u8], 0..30)
    }

    proptest! {
        #[test]
        fn operations_match_a_byte_array(old in generate_bytes(), new in generate_bytes(), offset in 0..40usize) {
            let mut expected = old.clone();
            if !new.is_empty() {
                expected.resize(old.len().max(offset + new.len()), 0);
                expected[offset..][..new.len()].copy_from_slice(&new);
            }
            let old_data = Data::from_bytes(&old);
            let actual = old_data.overwrite(offset as u64, &Data::from_bytes(&new));
            prop_assert_eq!(&actual.to_bytes(), &expected);
            prop_assert_eq!(actual.find_difference(&Data::from_bytes(&expected)), None);
            prop_assert_eq!(actual.get_byte(offset as u64), expected.get(offset).copied());
            let last_nonzero = expected.iter().rposition(|&byte| byte != 0);
            prop_assert_eq!(actual.find_last_nonzero(), last_nonzero.map(|index| index as u64));
            let difference = (0..expected.len()).find(|&index| old.get(index) != expected.get(index));
            prop_assert_eq!(actual.find_difference(&old_data), difference.map(|index| index as u64));
        }
    }
}
