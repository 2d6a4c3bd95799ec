//! The `live` set of one lease (I6), as a sparse bitmap.

use imbl::OrdMap;
use piecelog_proto::Sequence;
use serde::{Deserialize, Serialize};

const PIECES_PER_WORD: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Liveness {
    Unreferenced,
    /// One index entry refers to the whole piece, which therefore needs no reference count.
    Exclusive,
    /// The piece has a reference count in the piece table.
    Counted,
    /// One span of several sealed blocks refers to the whole piece.
    Sealed,
}

/// Stores two bits per sequence.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PieceSet {
    /// The highest word is inline, because nearly every commit changes it.
    last_index: u64,
    last_word: u64,
    /// The lower words that are not zero, by index.
    words: OrdMap<u64, u64>,
}

impl PieceSet {
    pub fn is_empty(&self) -> bool {
        self.last_word == 0 && self.words.is_empty()
    }

    pub fn get_liveness(&self, sequence: Sequence) -> Liveness {
        let (index, shift) = locate_bits(sequence);
        let word =
            if index == self.last_index { Some(&self.last_word) } else { self.words.get(&index) };
        decode_liveness(word.map_or(0, |word| word >> shift))
    }

    /// Iterates over the live sequences of a restored set. An invalid one gives `None`.
    pub fn iter_live(&self) -> impl Iterator<Item = Option<(Sequence, Liveness)>> {
        let words = self.words.iter().map(|(&index, &word)| (index, word, index < self.last_index));
        words.chain([(self.last_index, self.last_word, true)]).flat_map(
            |(index, word, is_valid)| {
                let fields =
                    (0..PIECES_PER_WORD).map(move |offset| (offset, word >> (offset * 2) & 0b11));
                fields.filter(|&(_, bits)| bits != 0).map(move |(offset, bits)| {
                    let sequence = Sequence(index.checked_mul(PIECES_PER_WORD)? + offset);
                    is_valid.then(|| (sequence, decode_liveness(bits)))
                })
            },
        )
    }

    /// Returns the previous liveness.
    pub fn replace_liveness(&mut self, sequence: Sequence, liveness: Liveness) -> Liveness {
        let (index, shift) = locate_bits(sequence);
        if index > self.last_index {
            self.words.extend((self.last_word != 0).then_some((self.last_index, self.last_word)));
            (self.last_index, self.last_word) = (index, 0);
        }
        let word = if index == self.last_index {
            &mut self.last_word
        } else if let Some(word) = self.words.get_mut(&index) {
            word
        } else {
            self.words.entry(index).or_default()
        };
        let previous = decode_liveness(*word >> shift);
        *word = *word & !(0b11 << shift) | (liveness as u64) << shift;
        if *word == 0 {
            self.words.remove(&index);
        }
        previous
    }
}

/// Returns the index of the word of `sequence`, and the position of its bits.
fn locate_bits(sequence: Sequence) -> (u64, u64) {
    (sequence.0 / PIECES_PER_WORD, sequence.0 % PIECES_PER_WORD * 2)
}

fn decode_liveness(bits: u64) -> Liveness {
    [Liveness::Unreferenced, Liveness::Exclusive, Liveness::Counted, Liveness::Sealed]
        [bits as usize & 0b11]
}
