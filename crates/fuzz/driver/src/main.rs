//! Runs the target `FUZZ_TARGET`, after writing its seeds to the directory `corpus`.
#![no_main]

use std::alloc::System;
use std::sync::LazyLock;

use cap::Cap;
use libfuzzer_sys::fuzz_target;
use piecelog_fuzz::{Recording, TARGETS, Target};

/// Covers a frame of the largest size on each of three connections. Any more aborts the run.
const MAX_HEAP_BYTES: usize = 512 << 20;

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, MAX_HEAP_BYTES);
static RECORDING: LazyLock<Recording> =
    LazyLock::new(|| Recording::create().expect("the workload succeeds"));
static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = std::env::var("FUZZ_TARGET").unwrap_or_default();
    let target = TARGETS.into_iter().find(|target| target.name == name);
    target.unwrap_or_else(|| panic!("{name:?} is none of {:?}", TARGETS.map(|target| target.name)))
});

fuzz_target!(
    init: {
        for (index, seed) in (TARGET.list_seeds)(&RECORDING).into_iter().enumerate() {
            std::fs::write(format!("corpus/seed-{index}"), seed).expect("corpus is writable");
        }
    },
    |input: &[u8]| {
        (TARGET.run_input)(&RECORDING, input).expect("the harness succeeds");
    }
);
