import re
import subprocess
from pathlib import Path


def test_every_step_is_verified_across_a_restart(native_environment, tmp_path):
    command = [Path(__file__).with_name("run"), tmp_path]
    output = subprocess.check_output(command, env=native_environment, text=True)

    checkpoint_step = int(re.search(r"restarting after step (\d+)", output)[1])
    steps = [int(step) for step in re.findall(r"verified step (\d+)", output)]
    assert checkpoint_step >= 3
    assert steps == list(range(1, len(steps) + 1))
    assert len(steps) >= checkpoint_step + 10
    assert len(list(tmp_path.glob("step-*.png"))) == len(steps)
