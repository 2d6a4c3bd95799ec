//! Visits blocks in small steps, so that no step delays a commit noticeably.
//!
//! Each kind of image has a cursor, which cycles through the files that were changed or read. A file
//! leaves the cycle once none of its images can become due, so an idle file costs nothing. A new
//! leader adds all files once, a few in each step.

use std::collections::BTreeSet;
use std::ops::Bound;

use piecelog_history::{ImageInputs, ImageKey, ImageVersion, LogState};
use piecelog_proto::compaction::CompactionBacklog;
use piecelog_proto::{FileId, Version};

use crate::ranking::Rating;

/// A step of one cursor ends once it has examined this many index entries.
const ENTRIES_PER_STEP: usize = 8192;
/// The cost of finding a file, in entries.
const ENTRIES_PER_FILE: usize = 16;
const INITIAL_FILES_PER_STEP: usize = 256;

pub(crate) struct CandidateScanner {
    cursors: [Cursor; 3],
    /// While not all files have been added once, the last that has been.
    initial_listing: Option<Option<FileId>>,
}

impl Default for CandidateScanner {
    fn default() -> Self {
        let versions = [ImageVersion::Latest, ImageVersion::Base, ImageVersion::Held(Version(0))];
        let cursors = versions.map(|first_version| Cursor { first_version, ..Cursor::default() });
        Self { cursors, initial_listing: Some(None) }
    }
}

impl CandidateScanner {
    pub fn add_file(&mut self, file: FileId) {
        self.cursors.iter_mut().for_each(|cursor| _ = cursor.waiting_files.insert(file));
    }

    /// Returns whether a step would visit no file, and leave the backlog as it is.
    pub fn is_idle(&self) -> bool {
        let is_idle = |cursor: &Cursor| {
            cursor.waiting_files.is_empty()
                && cursor.last_file.is_none()
                && cursor.backlog.block_count == 0
        };
        self.initial_listing.is_none() && self.cursors.iter().all(is_idle)
    }

    pub fn get_backlog(&self) -> CompactionBacklog {
        let backlogs = self.cursors.each_ref().map(|cursor| cursor.backlog);
        CompactionBacklog {
            block_count: backlogs.iter().map(|backlog| backlog.block_count).sum(),
            byte_count: backlogs.iter().map(|backlog| backlog.byte_count).sum(),
        }
    }

    /// Visits the next blocks, and returns the images that are due.
    pub fn find_due_images(
        &mut self,
        log: &LogState,
        rate_image: impl Fn(&ImageInputs) -> Rating,
    ) -> Vec<Rating> {
        if let Some(last_file) = self.initial_listing {
            let files = log.list_file_statistics(last_file, INITIAL_FILES_PER_STEP);
            files.iter().for_each(|file| self.add_file(file.file));
            self.initial_listing =
                files.get(INITIAL_FILES_PER_STEP - 1).map(|last| Some(last.file));
        }
        self.cursors.iter_mut().flat_map(|cursor| cursor.run_step(log, &rate_image)).collect()
    }
}

#[derive(Default)]
struct Cursor {
    first_version: ImageVersion,
    waiting_files: BTreeSet<FileId>,
    /// The last file that this cycle has started.
    last_file: Option<FileId>,
    /// The next block of that file, unless all have been visited.
    next_key: Option<ImageKey>,
    partial_backlog: CompactionBacklog,
    /// The result of the last complete cycle.
    backlog: CompactionBacklog,
}

impl Cursor {
    fn run_step(
        &mut self,
        log: &LogState,
        rate_image: impl Fn(&ImageInputs) -> Rating,
    ) -> Vec<Rating> {
        let (mut due_images, mut entry_count) = (Vec::new(), 0);
        while entry_count < ENTRIES_PER_STEP
            && let Some(start) = self.next_key.take().or_else(|| self.start_next_file())
        {
            entry_count += ENTRIES_PER_FILE;
            for inputs in log.iter_image_inputs(start) {
                let rating @ Rating { key, .. } = rate_image(&inputs);
                if rating.becomes_due {
                    self.waiting_files.insert(key.file);
                }
                if rating.is_due {
                    self.partial_backlog.block_count += 1;
                    self.partial_backlog.byte_count += rating.cost_bytes;
                    due_images.push(rating);
                }
                entry_count += inputs.examined_count;
                if entry_count >= ENTRIES_PER_STEP {
                    self.next_key = Some(ImageKey { block_index: key.block_index + 1, ..key });
                    break;
                }
            }
        }
        due_images
    }

    /// Returns `None` at the end of a cycle.
    fn start_next_file(&mut self) -> Option<ImageKey> {
        let start = self.last_file.map_or(Bound::Unbounded, Bound::Excluded);
        self.last_file = self.waiting_files.extract_if((start, Bound::Unbounded), |_| true).next();
        if self.last_file.is_none() {
            self.backlog = std::mem::take(&mut self.partial_backlog);
        }
        Some(ImageKey { file: self.last_file?, version: self.first_version, block_index: 0 })
    }
}
