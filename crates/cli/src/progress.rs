//! The progress bar of a transfer.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressFinish, ProgressStyle};

/// Shorter transfers show no bar.
const DISPLAY_DELAY: Duration = Duration::from_millis(300);
const REDRAW_INTERVAL: Duration = Duration::from_millis(200);
const BAR_TEMPLATE: &str = "{wide_bar:.cyan} {bytes}/{total_bytes}  {bytes_per_sec}  {eta} left";
const SPINNER_TEMPLATE: &str = "{spinner:.cyan} {bytes}  {bytes_per_sec}  {elapsed}";

/// Returns a bar that counts bytes. It appears only if standard error is a terminal, and
/// disappears when its last clone is dropped.
pub fn create_progress_bar(total_bytes: Option<u64>) -> ProgressBar {
    let template = if total_bytes.is_some() { BAR_TEMPLATE } else { SPINNER_TEMPLATE };
    let bar = ProgressBar::with_draw_target(total_bytes, ProgressDrawTarget::hidden())
        .with_style(ProgressStyle::with_template(template).expect("the template is valid"))
        .with_finish(ProgressFinish::AndClear);
    let weak_bar = bar.downgrade();
    tokio::spawn(async move {
        tokio::time::sleep(DISPLAY_DELAY).await;
        if let Some(bar) = weak_bar.upgrade() {
            bar.set_draw_target(ProgressDrawTarget::stderr());
            bar.enable_steady_tick(REDRAW_INTERVAL);
        }
    });
    bar
}
