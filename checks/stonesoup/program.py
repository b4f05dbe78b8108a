"""Runs the built coastpic, and reads and writes its files."""

import gzip
import json
import subprocess
from pathlib import Path

import numpy as np
import pymap3d

COASTPIC = Path(__file__).resolve().parents[2] / "bin" / "coastpic"
UPPER = np.triu_indices(4)


def coastpic(*arguments):
    """Run one command and return what it printed."""
    return subprocess.run([COASTPIC, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


def fuse(folder, recording, pictures):
    coastpic("fuse", "--coast", folder / "coast.json", "--in", folder / recording,
             "--out", folder / pictures, "--verdicts", folder / "verdicts.jsonl")


def read_lines(path):
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as lines:
        return [json.loads(line) for line in lines]


def covariance(state):
    """Unfold the contract's upper triangle."""
    matrix = np.zeros((4, 4))
    matrix[UPPER] = state["cov"]
    return matrix + np.triu(matrix, 1).T


def in_plane(state, lat, lon):
    """Return (east, north, ve, vn) in the plane that touches the Earth at a point."""
    east, north, _ = pymap3d.geodetic2enu(state["lat"], state["lon"], 0, lat, lon, 0)
    return np.array([east, north, state["ve"], state["vn"]])
