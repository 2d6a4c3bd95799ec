//! The binary encoding of messages and stored records.

use serde::{Deserialize, Deserializer, Serialize};

pub use postcard::Error as DecodeError;

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(64);
    encode_into(value, &mut buffer);
    buffer
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_io(value, buffer).expect("every message type is serializable");
}

/// Decodes a value that occupies all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        _ => Err(DecodeError::DeserializeBadEncoding),
    }
}

/// Reads a map as a sequence of pairs, which has the same encoding. The maps of `imbl` need this,
/// because they allocate for whatever length the input declares.
pub fn deserialize_map<'de, D, M, T>(deserializer: D) -> Result<M, D::Error>
where
    D: Deserializer<'de>,
    M: FromIterator<T> + IntoIterator<Item = T>,
    T: Deserialize<'de>,
{
    Vec::deserialize(deserializer).map(M::from_iter)
}
