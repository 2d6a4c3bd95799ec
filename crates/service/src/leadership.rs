//! Ties background work to the terms in which a replica leads its group.

use piecelog_raft::{Replica, StateMachine};

/// Runs `lead(term)` during each term in which `replica` leads, and cancels it when that ends.
pub async fn run_while_leading<S: StateMachine, F: Future<Output = ()>>(
    replica: &Replica<S>,
    lead: impl Fn(u64) -> F,
) {
    let mut leadership = replica.watch_leadership();
    while let Ok(term) = leadership.wait_for(|state| state.is_leading).await.map(|state| state.term)
    {
        let wait_for_end = async {
            drop(leadership.wait_for(|state| !state.is_leading || state.term != term).await)
        };
        let lead_until_cancelled = async {
            lead(term).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = wait_for_end => {}
            () = lead_until_cancelled => {}
        }
    }
}
