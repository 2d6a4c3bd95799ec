"""Every client gives the same answer for paths with selectors and links, with and without a UID."""

import errno
import os
import subprocess
import tomllib
from pathlib import Path
from urllib.parse import quote

import fsspec
import pytest
import requests

import piecelog

ABSENT, EXPIRED, DENIED = "absent", "expired", "denied"

# A path, the answer for an unrestricted token, and the answer for a UID with the path `work`.
CASES = [
    ("work/run/grid", "live", "live"),
    ("work/run/grid@1", "tagged", "tagged"),
    ("work/run/grid@step-*", "tagged", "tagged"),
    ("work/run/grid@step-9", ABSENT, ABSENT),
    ("work/run@step-1/grid", "tagged", "tagged"),
    ("work/run@step-*/grid", "tagged", "tagged"),
    ("work/run/@step-1/grid", "tagged", "tagged"),
    ("work/run@step-1/link", "tagged", "tagged"),
    ("work/run@step-1/removed", "removed", "removed"),
    ("work/run@step-1/moved", "moved", "moved"),
    ("work/run@step-1/private", "private", DENIED),
    ("work/run@step-1/absent", ABSENT, ABSENT),
    ("work/run@step-9/grid", ABSENT, ABSENT),
    ("work/run@ended/grid", EXPIRED, EXPIRED),
    ("work/run@host/grid", "sibling", "sibling"),
    ("work/to-tree/grid", "tagged", "tagged"),
    ("work/to-tree/absent", ABSENT, ABSENT),
    ("work/to-ended/grid", EXPIRED, EXPIRED),
    ("work/to-version", "tagged", "tagged"),
    ("work/dangling", ABSENT, ABSENT),
]
# On a mount, a selector cannot follow the name of a link, because the kernel would check no mode.
LINK_CASES = [
    ("work/latest@step-1/grid", "tagged", "tagged"),
    ("work/repointed@step-1/grid", EXPIRED, EXPIRED),
    ("work/to-foreign@step-1/grid", "foreign", DENIED),
]


@pytest.fixture
def top(client, fs, directory, start_mount):
    """The directory of `CASES` and `LINK_CASES`."""
    work, run = f"{directory}/work", f"{directory}/work/run"
    fs.pipe({f"{run}/{name}": name.encode() for name in ["removed", "moved", "private"]})
    fs.pipe({f"{run}/grid": b"tagged", f"{run}@host/grid": b"sibling"})
    fs.pipe_file(f"{directory}/foreign/grid", b"foreign")
    for name, target in {
        "run/link": "grid",
        "latest": "run",
        "repointed": "run",
        "next": "run@host",
        "to-tree": "run@step-1",
        "to-ended": "run@ended",
        "to-version": "run/grid@step-1",
        "dangling": "user@host",
        "to-foreign": "../foreign",
    }.items():
        client.create_symbolic_link(target, f"{work}/{name}")
    private = start_mount().path / run[1:] / "private"
    private.chmod(0o600)
    client.open(f"{run}/grid").add_tag("step-1")
    for path, name in [(run, "ended"), (run, "step-1"), (f"{directory}/foreign", "step-1")]:
        client.add_directory_tag(path, name)
    client.remove_directory_tag(run, "ended")
    private.chmod(0o644)
    fs.pipe({f"{run}/grid": b"live", f"{run}/private": b"public"})
    client.remove(f"{run}/removed")
    client.rename(f"{run}/moved", f"{directory}/foreign/moved")
    client.rename(f"{work}/next", f"{work}/repointed", replace=True)
    return directory


def collect_answers(read_path, paths):
    def get_answer(path):
        try:
            return read_path(path).decode()
        except (FileNotFoundError, piecelog.VersionNotFoundError):
            return ABSENT
        except PermissionError:
            return DENIED
        except piecelog.VersionExpiredError:
            return EXPIRED
        except OSError as error:
            return EXPIRED if error.errno == errno.ESTALE else repr(error)

    return [get_answer(path) for path in paths]


def read_with_cli(config, path):
    command = ["piecelog", "read", "--config", config, path]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    phrases = {"may not": DENIED, "has expired": EXPIRED, "not exist": ABSENT, "no tag": ABSENT}
    answers = (answer for phrase, answer in phrases.items() if phrase in result.stderr)
    return next(answers, result.stderr) if result.returncode else result.stdout


def read_with_gateway(cluster, config, paths):
    headers = {"Authorization": f"Bearer {tomllib.loads(config.read_text())['token']}"}
    command = ["piecelog", "gateway", "--config", cluster.config, "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            url = process.stdout.readline().strip()
            urls = [f"{url}/files{quote(path)}" for path in paths]
            responses = [requests.get(url, headers=headers, timeout=60) for url in urls]
        finally:
            process.terminate()
    answers = {403: DENIED, 404: ABSENT, 410: EXPIRED}
    return [answers.get(response.status_code, response.text) for response in responses]


@pytest.mark.parametrize("is_restricted", [False, True])
def test_all_clients_agree(cluster, top, start_mount, run_program, tmp_path, is_restricted):
    user_id = str(os.geteuid() + 1001)
    options = ["--path", f"{top}/work", "--uid", user_id, "--gid", user_id] * is_restricted
    config = cluster.create_writer_config(tmp_path, *options)
    paths = [f"{top}/{case[0]}" for case in CASES + LINK_CASES]
    fs = fsspec.filesystem("piecelog", config=str(config))
    mount = start_mount("--config", config)
    program = run_program(
        ["cc"], Path(__file__).with_name("read_paths.c"), "piecelog", config, *paths
    )
    statuses = {"1": ABSENT, "4": DENIED, "5": EXPIRED, "6": ABSENT}
    answers = {
        "CLI": [read_with_cli(config, path) for path in paths],
        "Python": collect_answers(lambda path: fs.client.pin(path).read(0, 64), paths),
        "fsspec": collect_answers(fs.cat_file, paths),
        "C": [statuses.get(line, line) for line in program.stdout.splitlines()],
        "gateway": read_with_gateway(cluster, config, paths),
        "mount": collect_answers(lambda path: (mount.path / path[1:]).read_bytes(), paths),
    }
    differences = [
        (name, case[0], actual)
        for name, client_answers in answers.items()
        for case, actual in zip(CASES + LINK_CASES, client_answers, strict=True)
        if actual != (ABSENT if name == "mount" and case in LINK_CASES else case[1 + is_restricted])
    ]
    assert differences == []


@pytest.mark.parametrize(
    ("tagged_mode", "live_mode", "expected_mode"),
    [(0o600, 0o644, 0o600), (0o644, 0o600, 0o600), (0o644, 0o644, 0o644)],
)
def test_a_copy_of_a_tagged_file_is_limited_by_both_modes(
    client, fs, directory, start_mount, tagged_mode, live_mode, expected_mode
):
    fs.pipe_file(f"{directory}/run/settings", b"secret")
    top = start_mount().path / directory[1:]
    (top / "run/settings").chmod(tagged_mode)
    client.add_directory_tag(f"{directory}/run", "step")
    fs.pipe_file(f"{directory}/run/settings", b"public")
    (top / "run/settings").chmod(live_mode)
    fs.copy(f"{directory}/run@step/settings", f"{directory}/tagged")
    fs.copy(f"{directory}/run/settings", f"{directory}/live")
    modes = [(top / name).stat().st_mode & 0o777 for name in ("tagged", "live")]
    assert modes == [expected_mode, live_mode]
