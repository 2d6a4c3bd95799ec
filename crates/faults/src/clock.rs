//! The times of a history: Unix time, or the time of one server for all machines.
//!
//! With a time server, a recorder asks for a time before each call starts and after it returns. If
//! one call's end is below another's start, the server answered in that order, so the first call
//! did return before the second began. No assumption about offsets, drift or delays is needed.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, SystemTime};

use anyhow::Context;
use clap::Args;
use rustix::time::{ClockId, clock_gettime};

#[derive(Args, Default)]
pub struct TimeArguments {
    /// Take all times from `serve-time` at this HOST:PORT, instead of this machine's clock
    #[arg(long)]
    pub time_server: Option<String>,
}

pub enum TimeSource {
    /// The monotonic clock, plus the offset that made it Unix time at the start of the process.
    Local { offset_us: u64 },
    /// Only one thread at a time may use the connection.
    Server(TcpStream),
}

impl TimeArguments {
    pub fn open_source(&self) -> anyhow::Result<TimeSource> {
        let Some(address) = &self.time_server else {
            return Ok(TimeSource::Local { offset_us: measure_offset() });
        };
        let stream = TcpStream::connect(address);
        stream
            .map(TimeSource::Server)
            .with_context(|| format!("cannot reach the time server {address}"))
    }
}

impl TimeSource {
    pub fn read_time_us(&self) -> u64 {
        match self {
            Self::Local { offset_us } => read_monotonic_us() + offset_us,
            Self::Server(stream) => {
                let (mut stream, mut reply) = (stream, [0; 8]);
                let result = stream.write_all(&[0]).and_then(|()| stream.read_exact(&mut reply));
                result.expect("the time server answers");
                u64::from_le_bytes(reply)
            }
        }
    }

    /// Returns the argument that gives the Python recorder the same times.
    pub fn format_argument(&self) -> anyhow::Result<String> {
        Ok(match self {
            Self::Local { offset_us } => format!("--clock-offset-us={offset_us}"),
            Self::Server(stream) => format!("--time-server={}", stream.peer_addr()?),
        })
    }
}

pub fn get_unix_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

fn read_monotonic_us() -> u64 {
    let time = Duration::try_from(clock_gettime(ClockId::Monotonic));
    time.expect("monotonic time is not negative").as_micros() as u64
}

/// Uses the best of several readings, because the thread may be preempted between the two clocks.
fn measure_offset() -> u64 {
    let readings = (0..10).map(|_| (read_monotonic_us(), get_unix_us(), read_monotonic_us()));
    let (monotonic_us, unix_us, _) =
        readings.min_by_key(|&(before, _, after)| after - before).expect("there are readings");
    unix_us - monotonic_us
}

/// Answers each received byte with the current time, as 8 little-endian bytes.
pub fn serve_time(address: &str) -> anyhow::Result<()> {
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    println!("{}", listener.local_addr()?);
    let offset_us = measure_offset();
    loop {
        let (mut stream, _) = listener.accept()?;
        std::thread::spawn(move || -> std::io::Result<()> {
            loop {
                stream.read_exact(&mut [0])?;
                stream.write_all(&(read_monotonic_us() + offset_us).to_le_bytes())?;
            }
        });
    }
}
