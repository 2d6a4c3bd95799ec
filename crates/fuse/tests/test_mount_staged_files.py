"""The temporary file of an fsspec writer does not expose a private file's content."""


def test_staged_copy_of_an_existing_file_is_private(cluster, start_mount, fs, file, directory):
    mount = start_mount(cluster=cluster)
    with fs.open(file.path, "w+b") as writer:
        writer.write(b"secret")
        writer.truncate(3)
        [entry] = [entry for entry in fs.client.list(directory) if entry.name != "grid"]
        assert (mount.path / directory[1:] / entry.name).stat().st_mode & 0o777 == 0o600
