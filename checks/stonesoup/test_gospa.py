"""`coastpic score` gives Stone Soup's GOSPA, second by second, on a simulated run."""

import json
from datetime import datetime

import numpy as np
import pymap3d
from stonesoup.metricgenerator.ospametric import GOSPAMetric
from stonesoup.types.state import State

from program import coastpic, fuse, read_lines

METRIC = GOSPAMetric(p=2, c=100)


def states(things):
    return [State(pymap3d.geodetic2ecef(thing["lat"], thing["lon"], 0), timestamp=datetime.min) for thing in things]


def spoil(path):
    """Scatter the tracks and drop some, so that the assignment is hard. Keep and return revision 0."""
    random = np.random.default_rng(1)
    pictures = [picture for picture in read_lines(path) if picture["revision"] == 0]
    for picture in pictures:
        picture["tracks"] = [track for track in picture["tracks"] if random.uniform() > 0.1]
        for track in picture["tracks"]:
            track["lat"] += random.normal(0, 0.0005)
    path.write_text("".join(json.dumps(picture) + "\n" for picture in pictures))
    return pictures


def test_gospa_of_each_second(tmp_path):
    coastpic("simulate", "--scenario", "echo", "--seconds", 12, "--out", tmp_path)
    fuse(tmp_path, "recording.pb", "pictures.jsonl")
    pictures = spoil(tmp_path / "pictures.jsonl")
    result = json.loads(coastpic("score", "--json", "--dir", tmp_path,
                                 "--pictures", tmp_path / "pictures.jsonl", "--verdicts", tmp_path / "verdicts.jsonl"))
    vessels = {second["time_ms"]: second["vessels"] for second in read_lines(tmp_path / "truth.jsonl.gz")[1:]}
    timeline = result["revisions"][0]["timeline"]
    assert len(timeline) >= 10
    terms = {"localisation": 0, "missed": 0, "false": 0}
    for moment in timeline:
        tracks = [track for picture in pictures if picture["time_ms"] == moment["time_ms"] for track in picture["tracks"]]
        metric, _ = METRIC.compute_gospa_metric(states(tracks), states(vessels[moment["time_ms"]]))
        np.testing.assert_allclose(moment["gospa_m"], metric.value["distance"], rtol=1e-6)
        terms = {name: total + metric.value[name] for name, total in terms.items()}
    assert all(total > 0 for total in terms.values()), "the run must exercise every kind of term"
