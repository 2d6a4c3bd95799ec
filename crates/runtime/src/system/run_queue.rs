//! The runnable tasks of the executor, in FIFO order, except that short tasks overtake long ones
//! until they have a quarter of the CPU time.
//!
//! A write passes through a dozen short tasks, each of which would otherwise wait for a turn of
//! every bulk transfer. A larger share lowers the write rate of an overloaded node
//! (`journal/stalls.md`).

use std::collections::VecDeque;
use std::time::Duration;

/// The run time of short tasks counts this many times.
const SHORT_TASK_WEIGHT: u32 = 3;
/// The weighted time for which one class may run alone to catch up with the other.
const MAX_LEAD: Duration = Duration::from_millis(2);

pub(super) struct RunQueue<T> {
    short_tasks: VecDeque<T>,
    /// Each has the value of `pushed_short_count` at its arrival.
    long_tasks: VecDeque<(T, u64)>,
    pushed_short_count: u64,
    /// [`MAX_LEAD`], plus the weighted run time of short tasks, minus that of long ones.
    balance: Duration,
}

impl<T> Default for RunQueue<T> {
    fn default() -> Self {
        Self {
            short_tasks: VecDeque::new(),
            long_tasks: VecDeque::new(),
            pushed_short_count: 0,
            balance: MAX_LEAD,
        }
    }
}

impl<T> RunQueue<T> {
    pub(super) fn is_empty(&self) -> bool {
        self.short_tasks.is_empty() && self.long_tasks.is_empty()
    }

    pub(super) fn push_back(&mut self, task: T, is_long: bool) {
        if is_long {
            self.long_tasks.push_back((task, self.pushed_short_count));
        } else {
            self.short_tasks.push_back(task);
            self.pushed_short_count += 1;
        }
    }

    pub(super) fn pop_front(&mut self) -> Option<T> {
        let popped_short_count = self.pushed_short_count - self.short_tasks.len() as u64;
        let is_oldest_long =
            self.long_tasks.front().is_some_and(|&(_, count)| count <= popped_short_count);
        if self.short_tasks.is_empty() || (is_oldest_long && self.balance > MAX_LEAD) {
            self.long_tasks.pop_front().map(|(task, _)| task)
        } else {
            self.short_tasks.pop_front()
        }
    }

    pub(super) fn count_short_tasks(&self) -> usize {
        self.short_tasks.len()
    }

    pub(super) fn drain_short_tasks(&mut self, count: usize) -> impl Iterator<Item = T> {
        self.short_tasks.drain(..count)
    }

    /// Iterates over the oldest task of each class.
    pub(super) fn iter_oldest(&self) -> impl Iterator<Item = &T> {
        self.short_tasks.front().into_iter().chain(self.long_tasks.front().map(|(task, _)| task))
    }

    pub(super) fn record_run(&mut self, is_long: bool, duration: Duration) {
        self.balance = if is_long {
            self.balance.saturating_sub(duration)
        } else {
            (self.balance + duration * SHORT_TASK_WEIGHT).min(2 * MAX_LEAD)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the share of the time that short tasks get while all tasks are always runnable.
    fn measure_short_share(short_count: usize, long_count: usize) -> f64 {
        let mut queue = RunQueue::default();
        (0..short_count).for_each(|_| queue.push_back(false, false));
        (0..long_count).for_each(|_| queue.push_back(true, true));
        let mut run_times = [Duration::ZERO; 2];
        for _ in 0..100_000 {
            let is_long = queue.pop_front().unwrap();
            let duration = Duration::from_micros(if is_long { 500 } else { 10 });
            run_times[usize::from(is_long)] += duration;
            queue.record_run(is_long, duration);
            queue.push_back(is_long, is_long);
        }
        run_times[0].div_duration_f64(run_times[0] + run_times[1])
    }

    #[test]
    fn short_tasks_get_their_fifo_share_but_at_least_a_quarter_of_the_time() {
        for (short_count, long_count, expected) in [(1, 100, 0.25), (20, 10, 0.25), (450, 1, 0.9)] {
            let share = measure_short_share(short_count, long_count);
            assert!((share - expected).abs() < 0.01, "{share} for {short_count} short tasks");
        }
    }
}
