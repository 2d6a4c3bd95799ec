//! The events of the most recent revisions. They are replicated, so a reader of the feed continues
//! across failovers and restarts.

use imbl::Vector;
use piecelog_proto::namespace::{NamespaceEvent, WatchResult};
use serde::{Deserialize, Serialize};

use crate::tree::FIRST_REVISION;

pub const MAX_EVENT_COUNT: usize = 65_536;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Feed {
    /// Oldest first. A snapshot stores these separately, in chunks.
    #[serde(skip)]
    pub(crate) events: Vector<NamespaceEvent>,
    /// The highest revision of which `events` may lack an event.
    discarded_revision: u64,
}

impl Feed {
    /// Returns the events after `after_revision` of a tree that is at `revision`.
    pub(crate) fn list_events(
        &self,
        after_revision: u64,
        revision: u64,
        max_count: usize,
    ) -> WatchResult {
        if !(self.discarded_revision.max(FIRST_REVISION)..=revision).contains(&after_revision) {
            return WatchResult::FellBehind { revision };
        }
        let count_events = |last_revision: u64| {
            let search = self.events.binary_search_by(|event| {
                event.revision.cmp(&last_revision).then(std::cmp::Ordering::Less)
            });
            search.expect_err("no comparison gives equality")
        };
        let start = count_events(after_revision);
        let last_event = self.events.get(start + max_count.saturating_sub(1));
        let revision = last_event.map_or(revision, |event| event.revision);
        let events = (start..count_events(revision)).map(|index| self.events[index].clone());
        WatchResult::Events { events: events.collect(), revision }
    }

    pub(crate) fn push_event(&mut self, event: NamespaceEvent) {
        self.events.push_back(event);
        if self.events.len() > MAX_EVENT_COUNT
            && let Some(oldest) = self.events.pop_front()
        {
            self.discarded_revision = oldest.revision;
        }
    }

    /// Makes every reader that has not reached `revision` fall behind.
    pub(crate) fn discard_events(&mut self, revision: u64) {
        *self = Self { events: Vector::new(), discarded_revision: revision };
    }
}
