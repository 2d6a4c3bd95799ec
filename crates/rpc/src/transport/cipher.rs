//! The TLS state of a connection, which rustls applies to buffers that the caller owns.

use std::io;

use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{
    ConnectionState, EncodeError, InsufficientSizeError, UnbufferedStatus, WriteTraffic,
};

pub(crate) enum Cipher {
    Client(Box<UnbufferedClientConnection>),
    Server(Box<UnbufferedServerConnection>),
}

/// Evaluates `$body` for either role, because rustls has no trait for their common methods.
macro_rules! with_connection {
    ($cipher:expr, $connection:ident => $body:expr) => {
        match $cipher {
            Cipher::Client($connection) => $body,
            Cipher::Server($connection) => $body,
        }
    };
}

impl Cipher {
    pub(super) fn is_handshaking(&self) -> bool {
        with_connection!(self, connection => connection.is_handshaking())
    }

    /// Processes the complete records of `input`, and returns how many bytes it no longer needs.
    /// Messages of TLS itself, such as those of the handshake, are appended to `output`.
    pub(super) fn decrypt_records(
        &mut self,
        input: &mut [u8],
        output: &mut Vec<u8>,
        handle_plaintext: &mut impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<usize> {
        let mut offset = 0;
        loop {
            let is_blocked = with_connection!(self, connection => {
                let UnbufferedStatus { discard, state } =
                    connection.process_tls_records(&mut input[offset..]);
                offset += discard;
                handle_state(state.map_err(convert_error)?, &mut offset, output, handle_plaintext)?
            });
            if is_blocked {
                return Ok(offset);
            }
        }
    }

    /// Returns the length of the records in `output`. `unprocessed_input` is what the last call of
    /// [`Self::decrypt_records`] has left, because rustls may keep offsets into it.
    pub(super) fn encrypt_records(
        &mut self,
        plaintext: &[u8],
        output: &mut [u8],
        unprocessed_input: &mut [u8],
    ) -> io::Result<usize> {
        with_connection!(self, connection => {
            let state = connection.process_tls_records(unprocessed_input).state;
            require_writable(state.map_err(convert_error)?)?
                .encrypt(plaintext, output)
                .map_err(io::Error::other)
        })
    }
}

/// Returns whether rustls needs more input.
fn handle_state<Role>(
    state: ConnectionState<'_, '_, Role>,
    input_offset: &mut usize,
    output: &mut Vec<u8>,
    handle_plaintext: &mut impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<bool> {
    match state {
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record().transpose().map_err(convert_error)? {
                *input_offset += record.discard;
                handle_plaintext(record.payload)?;
            }
        }
        ConnectionState::EncodeTlsData(mut message) => {
            if let Err(EncodeError::InsufficientSize(InsufficientSizeError { required_size })) =
                message.encode(&mut [])
            {
                let start = output.len();
                output.resize(start + required_size, 0);
                message.encode(&mut output[start..]).map_err(io::Error::other)?;
            }
        }
        ConnectionState::TransmitTlsData(transmission) => transmission.done(),
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => return Ok(true),
        _ => return Err(io::ErrorKind::UnexpectedEof.into()),
    }
    Ok(false)
}

fn require_writable<'a, Role>(
    state: ConnectionState<'a, '_, Role>,
) -> io::Result<WriteTraffic<'a, Role>> {
    match state {
        ConnectionState::WriteTraffic(traffic) => Ok(traffic),
        state => Err(io::Error::other(format!("TLS cannot send in the state {state:?}"))),
    }
}

fn convert_error(error: rustls::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
