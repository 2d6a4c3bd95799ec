//! The runnable tasks of the executor, in two classes that get equal shares of the CPU time.
//!
//! A write passes through a dozen short tasks. In one FIFO queue, each of them would wait for a
//! turn of every bulk transfer.

use std::collections::VecDeque;
use std::time::Duration;

/// How long one class may run alone to catch up with the other.
const MAX_LEAD: Duration = Duration::from_millis(2);

pub(super) struct RunQueue<T> {
    short_tasks: VecDeque<T>,
    long_tasks: VecDeque<T>,
    /// [`MAX_LEAD`], plus the run time of short tasks, minus that of long ones.
    balance: Duration,
}

impl<T> Default for RunQueue<T> {
    fn default() -> Self {
        Self { short_tasks: VecDeque::new(), long_tasks: VecDeque::new(), balance: MAX_LEAD }
    }
}

impl<T> RunQueue<T> {
    pub(super) fn is_empty(&self) -> bool {
        self.short_tasks.is_empty() && self.long_tasks.is_empty()
    }

    pub(super) fn push_back(&mut self, task: T, is_long: bool) {
        if is_long { &mut self.long_tasks } else { &mut self.short_tasks }.push_back(task);
    }

    pub(super) fn pop_front(&mut self) -> Option<T> {
        if self.balance > MAX_LEAD {
            self.long_tasks.pop_front().or_else(|| self.short_tasks.pop_front())
        } else {
            self.short_tasks.pop_front().or_else(|| self.long_tasks.pop_front())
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
        self.short_tasks.front().into_iter().chain(self.long_tasks.front())
    }

    pub(super) fn record_run(&mut self, is_long: bool, duration: Duration) {
        self.balance = if is_long {
            self.balance.saturating_sub(duration)
        } else {
            (self.balance + duration).min(2 * MAX_LEAD)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_class_gets_half_the_time_however_many_tasks_it_has() {
        for (short_count, long_count) in [(1, 100), (100, 1)] {
            let mut queue = RunQueue::default();
            (0..short_count).for_each(|_| queue.push_back(false, false));
            (0..long_count).for_each(|_| queue.push_back(true, true));
            let mut run_times = [Duration::ZERO; 2];
            for _ in 0..10_000 {
                let is_long = queue.pop_front().unwrap();
                let duration = Duration::from_micros(if is_long { 500 } else { 10 });
                run_times[usize::from(is_long)] += duration;
                queue.record_run(is_long, duration);
                queue.push_back(is_long, is_long);
                assert!(run_times[0].abs_diff(run_times[1]) <= MAX_LEAD);
            }
        }
    }
}
