"""The job scripts of the Slurm guide run as written, with a local `srun` and a failing model."""

import subprocess

import pytest
from test_documentation import find_example

SRUN = """#!/bin/bash -e
for rank in 0 1 2 3; do SLURM_PROCID=$rank "$@"; done
"""
# Each rank appends, so a restart that kept half a step would repeat bytes. Each step fails once.
# The failed rank survives: in the next run, it opens its former path for another record.
MODEL = """#!/bin/bash -e
if [[ $SLURM_PROCID == 2 ]] && mkdir "failed-$2"; then
    echo "$1" > survivor
    exit 1
elif [[ -e survivor ]]; then
    printf X | piecelog append "$(cat survivor)/grid" || true
    printf X | piecelog append --create "$(cat survivor)/grid"
    rm survivor
fi
printf "$2" | piecelog append --create "$1/grid"
"""
EXPECTED_GRIDS = ["1111", "11112222", "111122223333"]


def write_program(path, script):
    path.write_text(script)
    path.chmod(0o755)


def find_job_script(name):
    return find_example("docs/guide/slurm.md", f"#!/bin/bash -e\n#SBATCH --job-name={name}")


@pytest.fixture
def start_job(cluster, directory, tmp_path):
    write_program(tmp_path / "srun", SRUN)
    write_program(tmp_path / "model", MODEL)
    environment = cluster.get_environment()
    environment["PATH"] = f"{tmp_path}:{environment['PATH']}"
    environment |= {"CYCLE": f"{directory}/cycle", "ARCHIVE": f"file://{tmp_path}/archive"}
    return lambda name: subprocess.Popen(
        ["bash", "-ec", find_job_script(name)], env=environment, cwd=tmp_path
    )


def test_requeued_model_completes_the_cycle(cluster, directory, tmp_path, start_job):
    products = start_job("products")
    try:
        for step in [1, 2, 3]:
            assert start_job("model").wait() == 1
            cluster.run_command("tag", "add", f"{directory}/cycle", f"failure-{step}")
        assert start_job("model").wait() == 0
        assert products.wait() == 0
    finally:
        products.kill()
    assert [(tmp_path / f"grid.{step}").read_text() for step in [1, 2, 3]] == EXPECTED_GRIDS
    cluster.run_command("sync", f"file://{tmp_path}/archive", f"{directory}/restored")
    assert cluster.run_command("read", f"{directory}/restored@step-2/grid") == EXPECTED_GRIDS[1]


def test_model_stops_if_it_cannot_list_its_tags(client, directory, tmp_path, start_job):
    script = '#!/bin/bash\n[[ "$1 $2" != "tag ls" ]] && PATH=${PATH#*:} exec piecelog "$@"\n'
    write_program(tmp_path / "piecelog", script)
    assert start_job("model").wait() == 1
    assert not (tmp_path / "failed-1").exists()


def test_model_has_an_output_path_that_does_not_depend_on_its_working_directory():
    assert " --output=/" in find_job_script("model")


def test_model_accepts_a_final_slash_and_the_documented_token(cluster, client, directory, tmp_path):
    client.create_directory(directory)
    cycle = f"{directory}/cycle"
    config = cluster.create_writer_config(tmp_path, "--path", cycle, "--path", f"{cycle}.links")
    environment = cluster.get_environment() | {"CYCLE": f"{cycle}/", "PIECELOG_CONFIG": str(config)}
    script = 'srun() { printf $3 | piecelog append --create "$2/grid"; }\n' + find_job_script(
        "model"
    )
    for _ in range(2):
        subprocess.run(["bash", "-ec", script], env=environment, check=True)
    assert cluster.run_command("read", f"{cycle}@step-3/grid") == "123"


@pytest.mark.xfail(strict=True, raises=subprocess.CalledProcessError, reason="it needs a sibling")
def test_model_accepts_a_token_for_only_its_cycle(cluster, client, directory, tmp_path):
    client.create_directory(directory)
    config = cluster.create_writer_config(tmp_path, "--path", directory)
    environment = cluster.get_environment() | {"CYCLE": directory, "PIECELOG_CONFIG": str(config)}
    script = "srun() { :; }\n" + find_job_script("model")
    subprocess.run(["bash", "-ec", script], env=environment, check=True)
