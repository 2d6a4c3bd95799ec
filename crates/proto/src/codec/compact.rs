//! The positional encoding (postcard) of commit records, index blocks, long lists, the layouts of
//! the piece store and the write-ahead log, and everything that is signed.
//!
//! A type with this encoding may gain enum variants at its end, and no other change is compatible.
//! `#[serde(with = "compact")]` embeds a field in a tagged value as one byte string.

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{DecodeError, require_end};

/// Starts the *short form* of a frequent message or command: its usual fields, in this encoding. No
/// CBOR value starts with it, and no record of formats 1 to 3.
pub const SHORT_FORM_MARKER: u8 = 0xfd;

pub fn encode_short_form(fields: &impl Serialize, buffer: &mut Vec<u8>) {
    buffer.push(SHORT_FORM_MARKER);
    encode_into(fields, buffer);
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(64);
    encode_into(value, &mut buffer);
    buffer
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    // A small value takes one copy from the stack, instead of a capacity check for each field.
    match postcard::to_slice(value, &mut [0; 128]) {
        Ok(bytes) => buffer.extend_from_slice(bytes),
        Err(_) => _ = postcard::to_io(value, buffer).expect("every record type is serializable"),
    }
}

/// Decodes a value that occupies all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<T, DecodeError> {
    let value = take(&mut bytes)?;
    require_end(bytes).map(|()| value)
}

/// Removes one value from the start of `bytes`.
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).map_err(DecodeError::new)?;
    Ok(value)
}

pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&encode(value))
}

pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    decode(<&[u8]>::deserialize(deserializer)?).map_err(D::Error::custom)
}
