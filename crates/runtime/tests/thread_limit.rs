//! A node's disk I/O while its process cannot create threads. The limit applies to the whole process,
//! so this program has only one test.

use std::num::NonZero;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;
use std::{fs, thread};

use piecelog_runtime::{OpenMode, run_node_runtime};

const BLOCK_BYTES: usize = 4096;
const NOBODY_UID: libc::uid_t = 65534;
/// Longer than the 10 s after which Tokio's idle blocking threads exit by default.
const IDLE_DURATION: Duration = Duration::from_secs(11);

fn forbid_new_threads() {
    // SAFETY: The only pointer is a reference to an `rlimit`.
    unsafe {
        // RLIMIT_NPROC does not apply to root.
        assert!(libc::getuid() != 0 || libc::setuid(NOBODY_UID) == 0);
        let limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
        assert_eq!(libc::setrlimit(libc::RLIMIT_NPROC, &limit), 0);
    }
    assert!(thread::Builder::new().spawn(|| ()).is_err());
}

#[test]
fn direct_writes_succeed_at_the_thread_limit() {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o666)).unwrap();
    run_node_runtime(NonZero::<usize>::MIN, 1, async |environment| {
        let file = environment.file_system().open_file(&path, OpenMode::Existing).await.unwrap();
        path.close().unwrap();
        forbid_new_threads();
        for (value, delay) in [(1, Duration::ZERO), (2, IDLE_DURATION)] {
            tokio::time::sleep(delay).await;
            let expected = vec![value; BLOCK_BYTES];
            file.write_direct_at(0, vec![expected.clone().into()]).await.unwrap();
            assert_eq!(file.read_at(0, BLOCK_BYTES).await.unwrap(), expected);
        }
    })
    .unwrap();
}
