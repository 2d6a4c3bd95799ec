//! Tells storage nodes which of the log groups that this node leads have background work for them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use piecelog_proto::log_activity::{
    ACTIVITY_POLL_TIMEOUT, ActivityCursor, LogActivity, LogEvent, WaitForLogActivity,
};
use piecelog_proto::reclamation::DeadChunkCursor;
use piecelog_proto::{GroupId, RpcError};
use piecelog_runtime::watch::read_watch;
use tokio::sync::watch;

use super::{LogGroup, LogService};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Default)]
pub(super) struct EventTable {
    end_cursor: ActivityCursor,
    /// The revision of the latest occurrence of each event.
    revisions: BTreeMap<(GroupId, LogEvent), u64>,
}

pub(super) type SharedEventTable = watch::Sender<Arc<EventTable>>;

impl EventTable {
    pub fn create_shared(process_id: u64) -> SharedEventTable {
        let end_cursor = ActivityCursor { process_id, revision: 0 };
        watch::Sender::new(Arc::new(Self { end_cursor, ..Self::default() }))
    }

    fn record_events(&mut self, events: Vec<(GroupId, LogEvent)>) {
        self.end_cursor.revision += 1;
        self.revisions.extend(events.into_iter().map(|event| (event, self.end_cursor.revision)));
    }

    fn list_events(&self, cursor: ActivityCursor) -> LogActivity {
        let is_known = cursor.process_id == self.end_cursor.process_id;
        let entries = self.revisions.iter();
        let entries = entries.filter(|&(_, &revision)| !is_known || revision > cursor.revision);
        LogActivity { events: entries.map(|(&key, _)| key).collect(), next_cursor: self.end_cursor }
    }
}

/// The state of a group that this node leads.
#[derive(Clone, Copy)]
struct Sample {
    term: u64,
    applied_index: u64,
    death_count: u64,
    chunk_cursor: Option<DeadChunkCursor>,
}

/// Returns the sample of `group` and its events since `previous`, if this node leads it.
fn sample_group(group: &LogGroup, previous: Option<&Sample>) -> Option<(Sample, Vec<LogEvent>)> {
    let term = Some(group.replica.get_leadership()).filter(|current| current.is_leading)?.term;
    let previous = previous.filter(|previous| previous.term == term);
    let applied_index = *group.replica.watch_applied_index().borrow_and_update();
    let death_count = match previous {
        Some(previous) if previous.applied_index == applied_index => previous.death_count,
        _ => group.replica.read_state().count_deaths(),
    };
    let chunk_cursor = group.dead_chunks.lock().as_ref().map(|queue| queue.get_end_cursor());
    let has_occurred = |event: &LogEvent| match event {
        LogEvent::DeadPieces => previous.is_none_or(|old| old.death_count != death_count),
        LogEvent::DeadChunks => previous.is_none_or(|old| old.chunk_cursor != chunk_cursor),
        LogEvent::CompactionWork => group.scheduler.has_work(),
    };
    let events = LogEvent::ALL.into_iter().filter(has_occurred).collect();
    Some((Sample { term, applied_index, death_count, chunk_cursor }, events))
}

pub(super) async fn publish_events(service: Weak<LogService>) {
    let mut samples = BTreeMap::new();
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let Some(service) = service.upgrade() else { continue };
        let groups = Vec::from_iter(
            service.groups.read().iter().map(|(&id, (group, _))| (id, group.clone())),
        );
        let (previous_samples, mut events) = (std::mem::take(&mut samples), Vec::new());
        for (id, group) in groups {
            if let Some((sample, new_events)) = sample_group(&group, previous_samples.get(&id)) {
                samples.insert(id, sample);
                events.extend(new_events.into_iter().map(|event| (id, event)));
            }
        }
        service.events.send_if_modified(|table| {
            let has_events = !events.is_empty();
            if has_events || samples.len() != previous_samples.len() {
                let table = Arc::make_mut(table);
                table.revisions.retain(|(group, _), _| samples.contains_key(group));
                table.record_events(events);
            }
            has_events
        });
    }
}

pub(super) async fn wait_for_activity(
    service: Arc<LogService>,
    WaitForLogActivity { cursor }: WaitForLogActivity,
) -> Result<LogActivity, RpcError> {
    let mut tables = service.events.subscribe();
    let event = tables.wait_for(|table| !table.list_events(cursor).events.is_empty());
    let _ = tokio::time::timeout(ACTIVITY_POLL_TIMEOUT, event).await;
    Ok(read_watch(&service.events).list_events(cursor))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_skips_only_the_events_that_its_process_has_returned() {
        let events = [1, 2].map(|number| (GroupId(number), LogEvent::DeadPieces));
        let mut table = Arc::unwrap_or_clone(read_watch(&EventTable::create_shared(7)));
        table.record_events(events.into());
        let cursor = table.list_events(ActivityCursor::default()).next_cursor;
        assert_eq!(table.list_events(cursor).events, []);
        table.record_events(vec![events[1]]);
        assert_eq!(table.list_events(cursor).events, [events[1]]);
        assert_eq!(table.list_events(ActivityCursor { process_id: 8, revision: 9 }).events, events);
    }
}
