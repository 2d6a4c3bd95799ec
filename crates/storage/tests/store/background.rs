//! Background writes keep their share of a disk that has latency and is never idle.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join_all, join3};
use piecelog_storage::PutCause;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::fixture::{Setup, build_copy_id, build_piece_with_length};

/// A node of a large cluster scrubs this many storage groups concurrently.
const SCRUBBER_COUNT: u64 = 48;
const UPLOAD_BYTES: usize = 64 << 10;
const BACKGROUND_BYTES: usize = 256 << 10;

/// Returns the bytes of puts with `cause` per uploaded byte, while both are always waiting.
fn measure_background_share(cause: PutCause) -> f64 {
    let mut setup = Setup::default();
    setup.faults.max_latency = Duration::from_millis(10);
    setup.options.volume_bytes = 64 << 20;
    setup.run(1, async |mut fixture| {
        assert_eq!(fixture.put_pieces(0..SCRUBBER_COUNT).await, []);
        let (store, next_number) = (&fixture.store, Cell::new(SCRUBBER_COUNT));
        let (uploaded_bytes, background_bytes, scrub_count) =
            <(Cell<usize>, _, Cell<u64>)>::default();
        let put_pieces = async |cause, length, total_bytes: &Cell<usize>| loop {
            let piece = build_piece_with_length(next_number.replace(next_number.get() + 1), length);
            let (sender, receiver) = oneshot::channel();
            store.submit_put(piece, cause, |result| drop(sender.send(result)));
            receiver.await.unwrap().unwrap();
            total_bytes.set(total_bytes.get() + length);
        };
        let scrub_piece = async |number| loop {
            store.scrub_piece(build_copy_id(number), Instant::now()).await.unwrap();
            scrub_count.set(scrub_count.get() + 1);
        };
        let uploads = (0..8).map(|_| put_pieces(PutCause::Upload, UPLOAD_BYTES, &uploaded_bytes));
        let background_puts =
            (0..32).map(|_| put_pieces(cause, BACKGROUND_BYTES, &background_bytes));
        let scrubbers = (0..SCRUBBER_COUNT).map(scrub_piece);
        let work = join3(join_all(uploads), join_all(background_puts), join_all(scrubbers));
        timeout(Duration::from_secs(3), work).await.unwrap_err();
        assert!(scrub_count.get() >= 20, "only {} pieces were scrubbed", scrub_count.get());
        background_bytes.get() as f64 / uploaded_bytes.get() as f64
    })
}

#[test]
fn sealing_and_repair_keep_up_with_uploads_while_all_groups_are_scrubbed() {
    for cause in [PutCause::Image, PutCause::Repair] {
        let share = measure_background_share(cause);
        assert!(
            (0.9..1.5).contains(&share),
            "{cause:?} has written {share:.2} bytes per uploaded byte"
        );
    }
}
