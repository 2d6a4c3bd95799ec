//! Pins that end after a duration instead of with a lease. Each is one hold and one timer.

use std::time::Duration;

use piecelog_proto::gateway::{AddTimedPin, MAX_PIN_DURATION, MAX_TIMED_PINS_PER_FILE};
use piecelog_proto::log::PinnedVersion;
use piecelog_proto::log::pins::TimedPin;
use piecelog_proto::{Result, Version, format_error};

use super::{File, Timer};
use crate::context::compute_deadline;

impl File {
    pub fn iter_timed_pins(&self) -> impl Iterator<Item = TimedPin> {
        self.timers.iter().filter_map(|timer| match *timer {
            (deadline_ms, Timer::Pin { version, pending_duration }) => {
                Some(TimedPin { version, pending_duration, deadline_ms })
            }
            _ => None,
        })
    }

    /// Has no effect if the pin has ended.
    pub fn release_timed_pin(&mut self, pin: TimedPin) {
        let TimedPin { version, pending_duration, deadline_ms } = pin;
        if self.timers.remove(&(deadline_ms, Timer::Pin { version, pending_duration })).is_some() {
            self.release_hold(version);
        }
    }

    pub fn add_timed_pin(&mut self, request: &AddTimedPin) -> Result<PinnedVersion> {
        let duration = request.duration;
        if duration > MAX_PIN_DURATION {
            return Err(format_error!(
                InvalidArgument,
                "pin duration {duration:?} exceeds the limit {MAX_PIN_DURATION:?}"
            ));
        }
        if self.timers.len() >= MAX_TIMED_PINS_PER_FILE {
            return Err(format_error!(
                Unavailable,
                "the file has reached its limit of {MAX_TIMED_PINS_PER_FILE} timed pins"
            ));
        }
        let pinned = self.select_version(&request.selector)?;
        self.versions.acquire_hold(pinned.version)?;
        self.insert_pin_timer(0, pinned.version, Some(duration));
        Ok(pinned)
    }

    /// Starts the `pending_duration` of a pin, or ends the pin if there is none.
    pub(super) fn handle_pin_timer(
        &mut self,
        version: Version,
        pending_duration: Option<Duration>,
        now_ms: u64,
    ) {
        match pending_duration {
            Some(duration) => {
                self.insert_pin_timer(compute_deadline(now_ms, duration), version, None)
            }
            None => self.release_hold(version),
        }
    }

    /// Transfers one hold of `version` to a timer. Equal timers share one hold.
    fn insert_pin_timer(
        &mut self,
        deadline_ms: u64,
        version: Version,
        pending_duration: Option<Duration>,
    ) {
        if self.timers.insert((deadline_ms, Timer::Pin { version, pending_duration })).is_some() {
            self.release_hold(version);
        }
    }
}
