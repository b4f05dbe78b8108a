"""The examples and the integrator's guide, run as they are written."""

import os
import re
import signal
import subprocess
import sys

import pytest

from running import ROOT, run


@pytest.mark.parametrize("command", [(sys.executable, "examples/python/round_trip.py"), ("go", "run", "./examples/go")], ids=["python", "go"])
def test_an_example_sees_its_vessel_through_the_loss_of_its_node(quiet, command):
    with subprocess.Popen(["timeout", "120", *command, quiet.file], cwd=ROOT, stdout=subprocess.PIPE, text=True) as example:
        printed = example.stdout.readline()
        os.kill(quiet.manifest["nodes"][0]["pid"], signal.SIGKILL)
        printed += example.stdout.read()
    seen = re.findall(r"(\d+): (\w+) is at 50\.700\d+, -1\.0\d+, give or take 2\d m", printed)
    assert example.returncode == 0 and len(seen) == 5, printed
    assert sorted(set(seen)) == seen and len({track for _, track in seen}) == 1


def test_the_guides_commands_print_what_it_says(quiet, tmp_path):
    """In the guide's console blocks a line after `$ ` or a backslash is a command. The rest is output, with … for any text."""
    script, expected = "set -eo pipefail\n", []
    for block in re.findall(r"```console\n(.*?)```", (ROOT / "docs/integration.md").read_text(), re.S):
        for line in block.replace("\\\n", "").splitlines():
            if line.startswith("$ "):
                script += line[2:] + "\n"
            else:
                expected.append(".*".join(map(re.escape, line.split("…"))))
    for name in ("bin", "examples"):
        (tmp_path / name).symlink_to(ROOT / name)
    printed = run("bash", "-c", script, cwd=tmp_path).splitlines()
    for pattern, line in zip(expected, printed, strict=True):
        assert re.fullmatch(pattern, line), line
