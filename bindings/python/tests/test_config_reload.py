"""A running client follows the changes of its configuration file."""

import multiprocessing
import re
import socket
import time
import tomllib
from contextlib import suppress

from cluster_fixtures import wait_until
from process_helpers import run_forked, run_script

import piecelog

RELOAD_INTERVAL_SECONDS = 5


def is_permitted(client):
    try:
        client.list("/")
    except PermissionError:
        return False
    return True


def connect_and_change_configs(cluster, directory, changes, token_prefix=""):
    """Return one client per substitution in `changes`, which has reloaded the changed file."""
    clients, text = [], cluster.config.read_text()
    for index, (pattern, replacement) in enumerate(changes):
        config = directory / f"{index}.toml"
        config.write_text(text)
        clients.append(piecelog.connect(config))
        changed_text = re.sub(pattern, replacement, text)
        assert changed_text != text
        config.write_text(changed_text.replace('token = "', f'token = "{token_prefix}'))
    time.sleep(RELOAD_INTERVAL_SECONDS + 1)
    return clients


def test_client_and_forked_child_adopt_new_seeds_and_ca(private_cluster, monkeypatch):
    monkeypatch.chdir(private_cluster.directory)
    with piecelog.connect("client.toml") as client:
        monkeypatch.chdir("/")
        file = client.create("/grid")
        file.append(b"parent")
        private_cluster.restart_with_new_ca_and_addresses()
        child = multiprocessing.get_context("fork").Process(target=file.append, args=[b" child"])
        child.start()
        child.join()
        assert file.pin().read(0, 100) == b"parent child"


def test_open_connections_adopt_a_new_token(private_cluster):
    old_config = private_cluster.directory / "old.toml"
    old_config.write_text(private_cluster.config.read_text())
    with piecelog.connect(private_cluster.config) as client, piecelog.connect(old_config) as old:
        assert is_permitted(client) and is_permitted(old)
        private_cluster.replace_token()
        wait_until(lambda: not is_permitted(old))
        wait_until(lambda: is_permitted(client))


def test_invalid_change_is_ignored_as_a_whole(cluster, tmp_path):
    changes = [("(?s)BEGIN.*", ""), ("CERTIFICATE", "X"), ("cluster_id = .*", "cluster_id = 1")]
    clients = connect_and_change_configs(cluster, tmp_path, changes, token_prefix="x")
    assert all(map(is_permitted, clients))


def test_client_and_forked_child_ignore_unusable_values(cluster, tmp_path):
    changes = [
        ('token = ".*"', 'token = ""'),
        ('(token = ".*).."', r'\1"'),
        (r"seeds = \[[^]]*", "seeds = ["),
        ("CERTIFICATE", "X"),
    ]
    clients = connect_and_change_configs(cluster, tmp_path, changes)
    for client in clients:
        assert is_permitted(client)
        run_forked(client.list)


def test_reload_at_the_thread_limit_does_not_panic(cluster, capfd):
    script = f"""
        import os, resource, time, piecelog

        with piecelog.connect() as client:
            if os.getuid() == 0:  # RLIMIT_NPROC does not apply to root.
                os.setuid(65534)
            resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
            time.sleep({RELOAD_INTERVAL_SECONDS + 1})
            client.list("/")
    """
    run_script(cluster, script)
    assert "panicked" not in capfd.readouterr().err


def test_wrong_token_from_an_outage_is_reverted(private_cluster, tmp_path):
    def can_write():
        with suppress(piecelog.PermissionDeniedError):
            return file.write(0, b"data")

    config, text = tmp_path / "copy.toml", private_cluster.config.read_text()
    config.write_text(text)
    file = piecelog.connect(config).create("/grid")
    private_cluster.stop()
    text = text.replace(tomllib.loads(text)["token"], "mistyped")
    # The probe of a second reload shows that the first has ended, and has adopted the token.
    with (
        socket.create_server(("127.0.0.1", 0)) as first,
        socket.create_server(("127.0.0.1", 0)) as second,
    ):
        for listener in (first, second):
            seed = f"127.0.0.1:{listener.getsockname()[1]}"
            config.write_text(text.replace("seeds = [", f'seeds = ["{seed}", '))
            listener.settimeout(60)
            listener.accept()[0].close()
        config.write_text(text)
    private_cluster.start()
    wait_until(can_write)
