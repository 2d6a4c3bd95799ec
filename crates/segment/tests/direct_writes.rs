//! A direct write can outlive a killed process. Until it ends, it holds the lock of its file.

use std::fs;
use std::pin::pin;
use std::time::Duration;

use piecelog_runtime::Environment;
use piecelog_segment::SegmentDirectory;

/// Asserts that `operation` ends only after the lock of the directory's only file is released.
async fn assert_waits_for_lock<T>(
    directory: &SegmentDirectory,
    operation: impl Future<Output = std::io::Result<T>>,
) -> std::io::Result<()> {
    let entry = fs::read_dir(directory.path())?.next().expect("the directory has a file")?;
    let file = fs::File::open(entry.path())?;
    file.lock()?;
    let mut operation = pin!(operation);
    assert!(tokio::time::timeout(Duration::from_millis(200), &mut operation).await.is_err());
    drop(file);
    operation.await.map(drop)
}

#[tokio::test]
async fn recovery_waits_for_writes_to_free_files_and_segments() -> std::io::Result<()> {
    let (environment, root) = (Environment::from_current_runtime(), tempfile::tempdir()?);
    let (directory, _) = SegmentDirectory::open(&environment, root.path()).await?;
    directory.create_free_file(1 << 16).await?;
    assert_waits_for_lock(&directory, SegmentDirectory::open(&environment, root.path())).await?;

    let sequence = directory.create_segment().await?.sequence();
    assert_waits_for_lock(&directory, directory.open_segment(sequence)).await
}
