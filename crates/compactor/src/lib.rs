//! Compaction, which rewrites fragmented blocks as images, and the rewrites of sealing.
//!
//! The leader of each log group runs a [`Scheduler`], which finds the images that pay.
//! A storage node may run a worker, which takes tasks from the schedulers and performs them as an
//! ordinary client. An image changes no content, so neither has state that must survive a crash,
//! and a repeated or abandoned task only wastes work.

mod byte_budgets;
mod candidate_scanner;
mod failures;
mod ranking;
mod read_costs;
mod scheduler;
mod seal_queue;
mod sealer;
mod worker;

pub use scheduler::{Scheduler, SchedulerOptions};
pub use seal_queue::SealQueue;
pub use worker::{WorkerOptions, start_worker};
