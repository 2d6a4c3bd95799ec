//! The targets for what a node reads from its disk.
//!
//! The files are mostly padding, so an input is a list of patches and not a whole file. A patch is
//! an index (u16) into the bytes at or near data, a length (u8), and that many new bytes.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use piecelog_runtime::{Environment, OpenMode};
use piecelog_server::Node;
use piecelog_storage::PieceStore;

use crate::Recording;
use crate::cluster::{create_node_options, run_simulation};

const MAX_PATCH_BYTES: usize = 16;
/// A block of this size can be patched unless it is all zeros.
const BLOCK_BYTES: usize = 16;

pub fn list_patches(_: &Recording) -> Vec<Vec<u8>> {
    (0..16).map(|index| vec![index * 17, index, 1, 0xff]).collect()
}

pub fn read_pieces(recording: &Recording, input: &[u8]) -> Result<()> {
    run_on_patched_disk(recording, "pieces", input, async |environment| {
        let (directories, options) = ([PathBuf::from("/data/pieces")], create_node_options());
        let Ok(store) = PieceStore::open(&environment, &directories, options.storage.store).await
        else {
            return;
        };
        for group in store.list_storage_groups() {
            for piece in store.list_pieces(group, None, 1000) {
                let _ = store.read_piece(piece.get_part_id()).await;
            }
        }
    })
}

pub fn replay_logs(recording: &Recording, input: &[u8]) -> Result<()> {
    run_on_patched_disk(recording, "wal", input, async |environment| {
        run_node(recording, environment).await
    })
}

/// Starts the node without its log. A snapshot can be well-formed and yet violate the invariants of
/// its state machine, which later commands assert.
pub fn load_snapshots(recording: &Recording, input: &[u8]) -> Result<()> {
    run_on_patched_disk(recording, "snapshots", input, async |environment| {
        for (path, _) in
            recording.files.iter().filter(|(path, _)| get_directory(path).ends_with("wal"))
        {
            let _ = environment.file_system().remove_file(path).await;
        }
        run_node(recording, environment).await;
    })
}

async fn run_node(recording: &Recording, environment: Environment) {
    let _node = Node::start(environment, recording.config.clone(), create_node_options()).await;
    tokio::time::sleep(Duration::from_millis(200)).await;
}

/// Patches the recorded files whose directory is called `directory_name`, and runs `scenario`.
fn run_on_patched_disk(
    recording: &Recording,
    directory_name: &str,
    input: &[u8],
    scenario: impl AsyncFnOnce(Environment),
) -> Result<()> {
    let files =
        recording.files.iter().filter(|(path, _)| path.extension() != Some("free".as_ref()));
    let mut files: Vec<_> =
        files.map(|(path, content)| (path.as_path(), content.to_vec())).collect();
    let selected =
        files.iter_mut().filter(|(path, _)| get_directory(path).ends_with(directory_name));
    apply_patches(selected.map(|(_, content)| content), input);
    run_simulation(async |simulation| {
        let machine = simulation.add_machine(&recording.config.name);
        let environment = machine.start_process();
        for (path, content) in files {
            environment.file_system().create_directory(get_directory(path)).await?;
            let file = environment.file_system().open_file(path, OpenMode::Create).await?;
            file.write_at(0, vec![content.into()]).await?;
        }
        scenario(environment).await;
        machine.kill_process();
        Ok(())
    })
}

fn get_directory(path: &Path) -> &Path {
    path.parent().expect("every file is in a directory")
}

fn apply_patches<'a>(files: impl Iterator<Item = &'a mut Vec<u8>>, mut input: &[u8]) {
    let blocks = files.flat_map(|content| content.chunks_mut(BLOCK_BYTES));
    let mut bytes: Vec<_> = blocks.filter(|block| **block != [0; BLOCK_BYTES]).flatten().collect();
    while let Some((&[low, high, length], rest)) = input.split_first_chunk() {
        let start_index = usize::from(u16::from_le_bytes([low, high])) % bytes.len();
        let patch;
        (patch, input) = rest.split_at((usize::from(length) % MAX_PATCH_BYTES).min(rest.len()));
        bytes[start_index..].iter_mut().zip(patch).for_each(|(byte, new_byte)| **byte = *new_byte);
    }
}
