"""Quotas, through the client, fsspec and the CLI."""

import json
import subprocess

import pytest

import piecelog


def test_an_excess_raises_no_space_error(client, fs, directory):
    file = client.create(f"{directory}/q/a")
    file.write(0, bytes(600))
    client.set_quota(f"{directory}/q", max_bytes=1000, max_files=2)
    with pytest.raises(piecelog.NoSpaceError, match="400 are free"):
        file.append(bytes(401))
    with pytest.raises(piecelog.NoSpaceError):
        fs.pipe(f"{directory}/q/b", bytes(401))
    with pytest.raises(piecelog.CrossQuotaError):
        client.rename(f"{directory}/q/a", f"{directory}/a")
    assert client.list_quotas(directory) == [(f"{directory}/q", 600, 1000, 1, 2)]
    client.remove_quota(f"{directory}/q")
    file.append(bytes(401))


def test_the_cli_keeps_the_limit_that_is_not_given(cluster, client, directory):
    def run_cli(*arguments):
        environment = cluster.get_environment()
        return subprocess.check_output(["piecelog", *arguments], env=environment, text=True)

    client.create(f"{directory}/a").truncate(500)
    run_cli("quota", "set", directory, "--bytes", "1KiB")
    run_cli("quota", "set", directory, "--files", "7")
    assert json.loads(run_cli("quota", "ls", directory, "--json")) == [
        {"path": directory, "used_bytes": 500, "max_bytes": 1024, "file_count": 1, "max_files": 7}
    ]
    run_cli("quota", "rm", directory)
    assert directory not in run_cli("quota", "ls")
