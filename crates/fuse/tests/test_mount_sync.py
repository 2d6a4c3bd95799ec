"""`piecelog sync` recognizes the directories of a store in its mounts."""

import subprocess


def test_overlap_through_a_mount_is_refused(start_mount, cluster, client, directory, tmp_path):
    client.create(f"{directory}/run/grid").write(0, b"data")
    first, second = (f"file://{start_mount().path}{directory}" for _ in range(2))
    pairs = [
        (f"{directory}/run", f"{first}/run"),
        (f"{directory}/run", f"{first}/run/new/backup"),
        (f"{directory}/run", first),
        (f"{directory}/run", f"file://{tmp_path}"),
        (f"{directory}/run/new", f"{first}/run"),
        (f"{first}/run", f"{second}/run/new"),
    ]
    for pair in pairs:
        for source, target in [pair, pair[::-1]]:
            command = [
                "piecelog",
                "sync",
                "--config",
                cluster.config,
                "--overwrite",
                source,
                target,
            ]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            assert "one contains the other" in result.stderr, (source, target)
    assert client.list(f"{directory}/run") == [("grid", False)]
    cluster.run_command("sync", f"{directory}/run", f"{first}/copy")
    assert client.pin(f"{directory}/copy/grid").read() == b"data"
