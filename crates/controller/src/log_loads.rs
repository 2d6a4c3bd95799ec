//! What the root leader derives from the reports of the log groups.

use std::collections::BTreeMap;
use std::time::Duration;

use piecelog_proto::GroupId;
use piecelog_proto::cluster::{ClusterMap, FULL_INDEX_SHARE, LogPressure};
use piecelog_proto::control::ReportLogLoad;
use tokio::time::Instant;

/// Commit rates are means over about this time.
const WINDOW: Duration = Duration::from_secs(30);
/// The rate of a group is unknown until its reports span this time.
const MIN_WINDOW: Duration = Duration::from_secs(4);
/// From this many commits a second, the leader of a group is placed by load and not by count.
pub const BUSY_RATE: f64 = 100.0;
/// A group has high pressure above this many commits a second, if that is twice the mean.
const HIGH_RATE: f64 = 1000.0;
/// A group has high pressure above this share of the index limit, if that exceeds the mean.
const HIGH_INDEX_SHARE: f64 = 0.5;
/// A pressure ends at this share of the threshold at which it begins.
const HYSTERESIS_FACTOR: f64 = 0.9;

#[derive(Default)]
pub struct LogLoads(BTreeMap<GroupId, GroupLoad>);

struct GroupLoad {
    report: ReportLogLoad,
    start_time: Instant,
    update_time: Instant,
    commit_rate: f64,
}

impl LogLoads {
    pub fn record_report(&mut self, report: ReportLogLoad, now: Instant) {
        let first_load = GroupLoad { report, start_time: now, update_time: now, commit_rate: 0.0 };
        let load = self.0.entry(report.group).or_insert(first_load);
        let elapsed = now - load.update_time;
        let window = (now - load.start_time).clamp(MIN_WINDOW, WINDOW).max(elapsed);
        let commit_count = report.commit_count.saturating_sub(load.report.commit_count);
        load.commit_rate = (1.0 - elapsed.div_duration_f64(window)) * load.commit_rate
            + commit_count as f64 / window.as_secs_f64();
        (load.report, load.update_time) = (report, now);
    }

    /// Returns the commit rate of each group that is busy, and 0 for each whose rate is unknown.
    pub fn list_busy_groups(&self, map: &ClusterMap) -> BTreeMap<GroupId, f64> {
        let get_rate = |group| match self.0.get(&group) {
            Some(load) if load.update_time >= load.start_time + MIN_WINDOW => {
                (load.commit_rate >= BUSY_RATE).then_some((group, load.commit_rate))
            }
            _ => Some((group, 0.0)),
        };
        map.list_log_groups().filter_map(get_rate).collect()
    }

    /// Returns whether most groups have used more than half of their index limit.
    pub fn lacks_space(&self, map: &ClusterMap) -> bool {
        let filled = self.list_loads(map).filter(|load| load.report.index_share > HIGH_INDEX_SHARE);
        2 * filled.count() > map.list_log_groups().count()
    }

    /// `group` must have reported.
    pub fn compute_pressure(&self, map: &ClusterMap, group: GroupId) -> LogPressure {
        let compute_mean = |get_value: fn(&GroupLoad) -> f64| {
            self.list_loads(map).map(get_value).sum::<f64>() / map.list_log_groups().count() as f64
        };
        let (load, old_pressure) = (&self.0[&group], map.get_log_pressure(group));
        let get_factor = |pressure| if old_pressure >= pressure { HYSTERESIS_FACTOR } else { 1.0 };
        let mean_share = compute_mean(|load| load.report.index_share);
        let max_share = HIGH_INDEX_SHARE.max(mean_share / HYSTERESIS_FACTOR);
        let max_rate = HIGH_RATE.max(2.0 * compute_mean(|load| load.commit_rate));
        if load.report.index_share >= FULL_INDEX_SHARE * get_factor(LogPressure::Full) {
            LogPressure::Full
        } else if load.report.index_share > max_share * get_factor(LogPressure::High)
            || load.commit_rate > max_rate * get_factor(LogPressure::High)
        {
            LogPressure::High
        } else {
            LogPressure::Normal
        }
    }

    fn list_loads(&self, map: &ClusterMap) -> impl Iterator<Item = &GroupLoad> {
        map.list_log_groups().filter_map(|group| self.0.get(&group))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::example_maps::create_map;

    /// Each of the eight groups has reported its commit rate and index share for a minute.
    fn create_loads(values: [(u64, f64); 8]) -> LogLoads {
        let (mut loads, start_time) = (LogLoads::default(), Instant::now());
        for seconds in 0..60 {
            for (group, (rate, index_share)) in (1..).map(GroupId).zip(values) {
                let report = ReportLogLoad { group, commit_count: rate * seconds, index_share };
                loads.record_report(report, start_time + Duration::from_secs(seconds));
            }
        }
        loads
    }

    #[test]
    fn groups_that_are_full_or_above_the_others_have_pressure() {
        use LogPressure::{Full, High, Normal};
        let map = create_map(3, 3);
        for (first, others, expected) in [
            ((0, 0.85), (0, 0.0), [Full, Normal]),
            ((0, 0.6), (0, 0.1), [High, Normal]),
            ((0, 0.4), (0, 0.0), [Normal, Normal]),
            ((0, 0.0), (0, 0.7), [Normal, High]),
            ((0, 0.7), (0, 0.7), [Normal, Normal]),
            ((20_000, 0.0), (3000, 0.0), [High, Normal]),
            ((900, 0.0), (0, 0.0), [Normal, Normal]),
            ((20_000, 0.0), (20_000, 0.0), [Normal, Normal]),
        ] {
            let loads = create_loads(std::array::from_fn(|index| [first, others][index.min(1)]));
            let pressures = [1, 2].map(|id| loads.compute_pressure(&map, GroupId(id)));
            assert_eq!(pressures, expected, "{first:?} beside {others:?}");
            assert_eq!(loads.lacks_space(&map), others.1 > 0.5);
        }
    }

    #[test]
    fn a_pressure_ends_below_the_threshold_at_which_it_begins() {
        let mut map = create_map(3, 3);
        map.log_pressures.insert(GroupId(1), LogPressure::Full);
        for (share, is_full) in [(0.75, true), (0.7, false)] {
            let pressure = create_loads([(0, share); 8]).compute_pressure(&map, GroupId(1));
            assert_eq!(pressure == LogPressure::Full, is_full);
        }
    }

    #[test]
    fn busy_and_unknown_groups_are_listed() {
        let map = create_map(3, 3);
        assert_eq!(LogLoads::default().list_busy_groups(&map).len(), 8);
        let loads =
            create_loads(std::array::from_fn(|index| (if index == 0 { 5000 } else { 50 }, 0.0)));
        let rates = loads.list_busy_groups(&map);
        assert!(rates.len() == 1 && (4500.0..5500.0).contains(&rates[&GroupId(1)]), "{rates:?}");
    }
}
