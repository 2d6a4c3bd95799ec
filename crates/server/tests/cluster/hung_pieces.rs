//! Fetches in which the reads of only some pieces hang.

use std::time::Duration;

use piecelog_client::Client;
use piecelog_proto::cluster::NodeRoles;
use piecelog_sim_platform::{DirectoryFault, Machine};
use tokio::time::sleep;

use crate::fixture::{create_spec, run_unstarted};

/// The nodes before this one have only the log role, and the others only the storage role.
const FIRST_STORAGE_INDEX: usize = 3;
/// Each size has its own writer, and so its own files. Both fit in one fetch request.
const PIECE_LENGTHS: [usize; 2] = [100 << 10, 400 << 10];

/// Makes the reads of the file hang that has the most bytes of `value`.
fn hang_piece(machine: &Machine, value: u8) {
    let disk = machine.disk();
    let paths = disk.list_files().into_iter().map(|(path, _)| path);
    let path =
        paths.max_by_key(|path| disk.read_file(path).iter().filter(|&&byte| byte == value).count());
    disk.set_directory_fault(Some((path.unwrap(), DirectoryFault::HungReads)));
}

#[test]
fn a_read_succeeds_while_its_holders_hang_on_different_pieces() {
    let node_count = FIRST_STORAGE_INDEX + 3;
    let mut spec = create_spec(node_count);
    for (index, node) in spec.nodes.iter_mut().enumerate() {
        let storage = index >= FIRST_STORAGE_INDEX;
        node.roles = NodeRoles { log: !storage, storage };
        node.limits.compaction_rate = Some(Default::default());
    }
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..node_count).await;
        cluster.wait_until_ready().await;
        let (environment, access) = (cluster.environment.clone(), cluster.configs.client.clone());
        let client = Client::connect(environment, access, Default::default()).await.unwrap();
        let file = client.create("/grid", false).await.unwrap();
        let pieces = [1, 2].map(|value| vec![value; PIECE_LENGTHS[usize::from(value) - 1]]);
        for piece in &pieces {
            file.append(piece.clone().into()).await.unwrap();
        }
        sleep(Duration::from_secs(5)).await;
        for (machine, value) in cluster.machines[FIRST_STORAGE_INDEX..].iter().zip([1, 2, 1]) {
            hang_piece(machine, value);
        }
        let expected = pieces.concat();
        let result = file.read(0, expected.len() as u64).await;
        assert!(result.expect("each piece has a readable copy").data == expected);
    });
}
