//! Logged commands must keep their effect, or a replay could refer to pieces that are reclaimed.

use piecelog_history::{Command, HistoryOptions};
use piecelog_proto::checksum::compute_checksum;
use piecelog_proto::log::{Change, VersionSelector};
use piecelog_proto::{ByteRange, FileId};

use crate::harness::*;

/// The result of the same commands with release 0.1.0.
const RELEASED_CHECKSUM: u32 = 3_870_038_375;

#[test]
#[ignore = "the checksum covers the encoding of format 1"]
fn first_feature_level_gives_the_snapshots_of_the_first_release() {
    let options =
        HistoryOptions { block_bytes: 256, maintenance_budget: 200, ..Default::default() };
    let mut harness = Harness::at_first_feature_level(options);
    let mut checksum = 0;
    for step in 1..3000_u64 {
        let offset = step * step * 7919 % 4001;
        let range = ByteRange::new(offset, offset + 1 + step * 31 % 29);
        let (version, record) = (harness.get_floor(FILE), harness.create_record(&[range.into()]));
        let change = match step % 397 {
            100 => Change::Truncate { size: offset },
            200 => Change::Restore { selector: VersionSelector::Number(version), fence: false },
            300 => Change::Replace { record, size: offset },
            _ => create_write(record),
        };
        let latest = harness.commit_change(FILE, change).unwrap().version;
        let target = FileId(step + 1);
        match step % 53 {
            10 => {
                _ = harness
                    .apply(Command::CloneFile {
                        source: FILE.id,
                        version,
                        target,
                        retention: RETENTION,
                    })
                    .unwrap()
            }
            20 | 30 if range.end <= harness.state.get_file_status(FILE.id).unwrap().size => {
                let image = harness.create_record(&[range.into()]);
                harness
                    .commit_image(
                        FILE,
                        latest,
                        vec![ByteRange::new(offset / 256 * 256, range.end)],
                        &image,
                    )
                    .unwrap();
            }
            40 => harness.delete_file(FileId(target.0 - 30)),
            _ => harness.advance_clock_once(step % 20),
        }
        checksum ^= compute_checksum(&Vec::from_iter(harness.state.create_snapshot().flatten()));
    }
    assert_eq!(checksum, RELEASED_CHECKSUM);
}
