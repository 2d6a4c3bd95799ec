//! Output steps of a decomposed grid: a burst of strided writes, a collective tag, and readers
//! that wait for the tag and then read the whole step.

use std::ops::Range;

use anyhow::ensure;
use async_trait::async_trait;
use clap::Args;
use futures::future::{join_all, try_join_all};
use piecelog_proto::limits::MAX_FILE_BYTES;
use piecelog_proto::{ByteRange, StridedRange};
use serde::{Deserialize, Serialize};

use super::{Layout, Workload};
use crate::arguments::{CommonArguments, MAX_COUNT, parse_count};
use crate::distribution::MAX_OPERATION_BYTES;
use crate::worker::{Share, Worker, set_up_clients};

const CELL_BYTES: u64 = size_of::<f32>() as u64;

#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub struct Step {
    /// The cells of the float32 grid, as COLUMNSxROWSxLEVELS
    #[arg(long, default_value = "1440x721x20", value_parser = parse_dimensions::<3>)]
    grid: [u32; 3],
    /// The decomposition into clients, as COLUMNSxROWS
    #[arg(long, default_value = "8x8", value_parser = parse_dimensions::<2>)]
    ranks: [u32; 2],
    /// The number of cells by which each rank's tile overlaps its neighbors
    #[arg(long, default_value_t = 2)]
    halo: u32,
    /// The number of measured steps, which follow one warm-up step
    #[arg(long, default_value = "10", value_parser = parse_count)]
    steps: u32,
    /// Write as many bytes in contiguous ranges, for comparison
    #[arg(long)]
    contiguous: bool,
    /// The number of processes on each machine that read a part of each step
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=256))]
    readers: u32,
    #[command(flatten)]
    common: CommonArguments,
}

fn parse_dimensions<const COUNT: usize>(text: &str) -> Result<[u32; COUNT], String> {
    let dimensions: Vec<u32> = text.split(['x', 'X']).map(parse_count).collect::<Result<_, _>>()?;
    dimensions.try_into().map_err(|_| format!("expected {COUNT} numbers separated by \"x\""))
}

fn format_tag(step_index: u32) -> String {
    format!("step-{step_index}")
}

impl Step {
    fn count_ranks(&self) -> u32 {
        self.ranks[0].saturating_mul(self.ranks[1])
    }

    fn count_step_bytes(&self) -> u64 {
        self.grid.into_iter().map(u64::from).product::<u64>() * CELL_BYTES
    }

    fn get_step_range(&self, step_index: u32) -> Range<u64> {
        let start = u64::from(step_index) * self.count_step_bytes();
        start..start + self.count_step_bytes()
    }

    /// Returns the cells that `rank` owns along each axis.
    fn get_tile(&self, rank: u32) -> [Range<u64>; 2] {
        let indexes = [rank % self.ranks[0], rank / self.ranks[0]];
        [0, 1].map(|axis| {
            Share { index: indexes[axis], count: self.ranks[axis] }
                .split_range(0..self.grid[axis].into())
        })
    }

    /// Returns the write of `rank` to each level of a step.
    fn list_writes(&self, step_index: u32, rank: u32) -> impl Iterator<Item = StridedRange> {
        let [width, height, level_count] = self.grid.map(u64::from);
        let [own_columns, own_rows] = self.get_tile(rank);
        let add_halo = |cells: &Range<u64>, limit: u64| {
            ByteRange::new(
                cells.start.saturating_sub(self.halo.into()),
                limit.min(cells.end + u64::from(self.halo)),
            )
        };
        let (columns, rows) = (add_halo(&own_columns, width), add_halo(&own_rows, height));
        let mut write = StridedRange {
            offset: (rows.start * width + columns.start) * CELL_BYTES,
            length: columns.len() * CELL_BYTES,
            stride: width * CELL_BYTES,
            count: rows.len() as u32,
        };
        if self.contiguous {
            let first_cell =
                own_rows.start * width + own_columns.start * (own_rows.end - own_rows.start);
            let start = first_cell * CELL_BYTES;
            write = ByteRange::new(start, start + write.count_bytes()).into();
        }
        let offset = self.get_step_range(step_index).start + write.offset;
        (0..level_count).map(move |level| StridedRange {
            offset: offset + level * width * height * CELL_BYTES,
            ..write
        })
    }

    async fn run_ranks(&self, worker: &Worker) -> anyhow::Result<()> {
        let ranks = worker.split_by_process(self.count_ranks().into());
        let files = set_up_clients(ranks.clone(), |_| worker.open_with_new_client(0)).await?;
        let mut start = worker.wait_at_barrier().await?;
        for step_index in 0..=self.steps {
            let is_timed = step_index > 0 && ranks.contains(&0);
            try_join_all(ranks.clone().zip(&files).map(|(rank, file)| async move {
                let writes = self.list_writes(step_index, rank as u32);
                join_all(writes.map(|rows| file.write(rows, Some(start)))).await;
                file.join_tag(format_tag(step_index), rank as u32, self.count_ranks()).await
            }))
            .await?;
            if is_timed {
                worker.recorder.record_transfer("until_tagged", start, self.count_step_bytes());
            }
            let next_start = worker.wait_at_barrier().await?;
            if is_timed {
                worker.recorder.record_transfer("until_read", start, self.count_step_bytes());
            } else if step_index == 0 {
                worker.recorder.start_measurement(next_start);
            }
            start = next_start;
        }
        Ok(())
    }

    async fn run_reader(&self, worker: &Worker, reader_index: u32) -> anyhow::Result<()> {
        let file = worker.open_with_new_client(0).await?;
        let CommonArguments { machine_index, machine_count, .. } = self.common;
        let share = Share {
            index: machine_index * self.readers + reader_index,
            count: machine_count * self.readers,
        };
        worker.wait_at_barrier().await?;
        for step_index in 0..=self.steps {
            let snapshot = file.pin_new_tag(format_tag(step_index)).await?;
            let Range { start, end } = share.split_range(self.get_step_range(step_index));
            snapshot.scan(ByteRange { start, end }).read_to_end().await;
            let next_start = worker.wait_at_barrier().await?;
            if step_index == 0 {
                worker.recorder.start_measurement(next_start);
            }
        }
        Ok(())
    }
}

#[async_trait]
impl Workload for Step {
    fn common(&self) -> &CommonArguments {
        &self.common
    }

    fn plan_layout(&self) -> anyhow::Result<Layout> {
        let Self { grid, ranks, steps, .. } = *self;
        ensure!(
            ranks[0] <= grid[0] && ranks[1] <= grid[1],
            "--ranks {ranks:?} exceeds --grid {grid:?}"
        );
        ensure!(self.count_ranks() <= MAX_COUNT, "--ranks {ranks:?} exceeds {MAX_COUNT} ranks");
        let level_bytes = self.count_step_bytes() / u64::from(grid[2]);
        ensure!(
            level_bytes <= MAX_OPERATION_BYTES,
            "a level of --grid {grid:?} exceeds {MAX_OPERATION_BYTES} bytes"
        );
        ensure!(
            u64::from(steps) < MAX_FILE_BYTES / self.count_step_bytes(),
            "--steps {steps} of --grid {grid:?} exceed the maximum file size"
        );
        Ok(Layout {
            reader_process_count: self.readers,
            ..Layout::for_clients(&self.common, self.count_ranks())
        })
    }

    async fn run(&self, worker: &Worker) -> anyhow::Result<()> {
        match worker.get_reader_index() {
            None => self.run_ranks(worker).await,
            Some(reader_index) => self.run_reader(worker, reader_index).await,
        }
    }
}
