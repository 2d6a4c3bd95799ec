"""The job scripts of the Slurm guide run as written, with a local `srun` and a failing model."""

import subprocess

from test_documentation import find_example

SRUN = """#!/bin/bash -e
for rank in 0 1 2 3; do SLURM_PROCID=$rank "$@"; done
"""
# Each rank appends, so a restart that kept half a step would repeat bytes. Steps 1 and 2 fail once.
MODEL = """#!/bin/bash -e
if [[ $2 != 3 && $SLURM_PROCID == 2 ]] && mkdir "failed-$2"; then exit 1; fi
printf "$2" | piecelog append --create "$1/grid"
"""


def test_requeued_model_completes_the_cycle(cluster, client, directory, tmp_path):
    for name, script in [("srun", SRUN), ("model", MODEL)]:
        (tmp_path / name).write_text(script)
        (tmp_path / name).chmod(0o755)
    environment = cluster.get_environment()
    environment["PATH"] = f"{tmp_path}:{environment['PATH']}"
    environment |= {"CYCLE": directory, "ARCHIVE": f"file://{tmp_path}/archive"}

    def start_job(name):
        script = find_example("docs/guide/slurm.md", f"#!/bin/bash -e\n#SBATCH --job-name={name}")
        return subprocess.Popen(["bash", "-ec", script], env=environment, cwd=tmp_path)

    products = start_job("products")
    try:
        assert [start_job("model").wait() for _ in range(3)] == [1, 1, 0]
        assert products.wait() == 0
    finally:
        products.kill()
    expected = ["1111", "11112222", "111122223333"]
    assert [(tmp_path / f"grid.{step}").read_text() for step in [1, 2, 3]] == expected
    cluster.run_command("sync", environment["ARCHIVE"], f"{directory}-restored")
    assert cluster.run_command("read", f"{directory}-restored@step-2/grid") == expected[1]
