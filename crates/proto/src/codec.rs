//! The tagged encoding of messages and stored records: CBOR, with the names of fields and variants.
//!
//! A decoder skips unknown fields, and a missing field takes its `#[serde(default)]`, or `None` if
//! it is an `Option`. Renaming a field or a variant therefore changes the format. `Some(None)` has
//! the encoding of `None`, so options must not be nested. Bulk data uses [`compact`] instead.

pub mod compact;
pub mod compression;

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DecodeError(Box<str>);

impl DecodeError {
    #[cold]
    pub fn new(cause: impl fmt::Display) -> Self {
        Self(cause.to_string().into())
    }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(128);
    encode_into(value, &mut buffer);
    buffer
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    let mut serializer = minicbor_serde::Serializer::new(buffer);
    value.serialize(&mut serializer).expect("every message type is serializable");
}

/// Decodes a value that occupies all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<T, DecodeError> {
    let value = take(&mut bytes)?;
    require_end(bytes).map(|()| value)
}

/// Removes one value from the start of `bytes`.
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    minicbor_serde::from_slice(take_item(bytes)?).map_err(DecodeError::new)
}

/// Checks that the input has as many elements as each collection declares, because those of `imbl`
/// and `smallvec` allocate for the declared length.
fn take_item<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], DecodeError> {
    let mut decoder = minicbor::Decoder::new(bytes);
    decoder.skip().map_err(DecodeError::new)?;
    let item;
    (item, *bytes) = bytes.split_at(decoder.position());
    Ok(item)
}

fn require_end(rest: &[u8]) -> Result<(), DecodeError> {
    match rest.len() {
        0 => Ok(()),
        length => Err(DecodeError::new(format_args!("{length} bytes follow the value"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Old {
        id: u128,
        #[serde(with = "compact")]
        offsets: Vec<u64>,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct New {
        added_option: Option<()>,
        #[serde(with = "compact")]
        offsets: Vec<u64>,
        #[serde(default)]
        added_list: Vec<String>,
        id: u128,
    }

    #[test]
    fn added_fields_are_skipped_by_old_types_and_default_in_new_ones() {
        let (id, offsets) = (u128::MAX, vec![1, 300]);
        let old = Old { id, offsets: offsets.clone() };
        let new = New { added_option: Some(()), offsets, added_list: vec!["x".into()], id };
        assert_eq!(decode(&encode(&new)).as_ref(), Ok(&new));
        assert_eq!(decode(&encode(&new)).as_ref(), Ok(&old));
        assert_eq!(
            decode(&encode(&old)),
            Ok(New { added_option: None, added_list: vec![], ..new })
        );
    }

    #[test]
    fn trailing_bytes_and_lengths_beyond_the_input_are_refused() {
        assert_eq!(decode::<u8>(&[1, 2]), Err(DecodeError::new("1 bytes follow the value")));
        for header in [0x9b, 0xbb] {
            for length in [1 << 40, 1 << 63, u64::MAX] {
                let bytes = [&[header][..], &length.to_be_bytes(), &[1, 1]].concat();
                assert!(take_item(&mut &bytes[..]).is_err());
            }
        }
    }
}
