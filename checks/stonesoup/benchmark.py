"""Times Stone Soup's track-to-track fusion and `coastpic fuse` on the same reports, in turn.

Stone Soup gets the easier job: its reports are already read, projected and put in order of time,
and it keeps one picture. coastpic's time includes starting, reading, and writing revision 0 and
the final of every second.
"""

import argparse
import json
import os
import resource
import tempfile
import time
from datetime import datetime, timedelta
from pathlib import Path

# Each gets one thread: at this size, more would only add to its processor time.
os.environ.update(OPENBLAS_NUM_THREADS="1", GOMAXPROCS="1")

import numpy as np
from scipy.spatial import KDTree
from stonesoup.dataassociator.neighbour import GNNWith2DAssignment
from stonesoup.hypothesiser.distance import DistanceHypothesiser
from stonesoup.measures import Mahalanobis
from stonesoup.models.measurement.linear import LinearGaussian
from stonesoup.models.transition.linear import CombinedLinearGaussianTransitionModel, ConstantVelocity
from stonesoup.predictor.kalman import KalmanPredictor
from stonesoup.types.detection import GaussianDetection
from stonesoup.types.state import GaussianState
from stonesoup.types.track import Track
from stonesoup.updater.chernoff import ChernoffUpdater

from program import coastpic, covariance, fuse, in_plane, read_lines

ORDER = [0, 2, 1, 3]  # Stone Soup's state is east, ve, north, vn
PRE_GATE_M = 300
FORGET_AFTER = timedelta(seconds=5)


class PreGatedAssignment(GNNWith2DAssignment):
    """Scores only the pairs that a k-d tree found near. Stone Soup's own tree needs all reports to have one covariance."""

    def generate_hypotheses(self, tracks, detections, timestamp, near):
        return {track: self.hypothesiser.hypothesise(track, near[track], timestamp) for track in tracks}


def read_scans(folder):
    """Return each scan's time and reports, in order of time, and the number of reports."""
    bounds = json.loads((folder / "coast.json").read_text())["bounds"]
    middle = (bounds["south"] + bounds["north"]) / 2, (bounds["west"] + bounds["east"]) / 2
    scans = []
    for scan in sorted((line["scan"] for line in read_lines(folder / "recording.jsonl")), key=lambda scan: scan["time_ms"]):
        when = datetime.min + timedelta(milliseconds=scan["time_ms"])
        detections = []
        for report in scan["tracks"]:
            cov = covariance(report)[np.ix_(ORDER, ORDER)]
            detections.append(GaussianDetection(in_plane(report, *middle)[ORDER], cov, timestamp=when,
                                                measurement_model=LinearGaussian(4, range(4), cov)))
        if detections:
            scans.append((when, detections))
    return scans, sum(len(detections) for _, detections in scans)


def positions(states):
    return np.array([np.asarray(state.state_vector)[[0, 2], 0] for state in states]).reshape(-1, 2)


def fuse_with_stone_soup(scans):
    """Fuse each scan into one set of tracks, and return those that are left."""
    predictor = KalmanPredictor(CombinedLinearGaussianTransitionModel([ConstantVelocity(0.05)] * 2))
    updater = ChernoffUpdater(measurement_model=None, omega=0.5)
    associator = PreGatedAssignment(DistanceHypothesiser(predictor, updater, Mahalanobis(), missed_distance=4))
    tracks = []
    for when, detections in scans:
        tracks = [track for track in tracks if when - track.state.timestamp < FORGET_AFTER]
        found = KDTree(positions(detections)).query_ball_point(positions(track.state for track in tracks), PRE_GATE_M)
        near = {track: {detections[i] for i in indices} for track, indices in zip(tracks, found) if indices}
        unused = set(detections)
        for track, hypothesis in associator.associate(set(near), set(detections), when, near=near).items():
            if hypothesis:
                track.append(updater.update(hypothesis))
                unused.discard(hypothesis.measurement)
        tracks += [Track([GaussianState(d.state_vector, d.covar, timestamp=when)]) for d in detections if d in unused]
    return tracks


def children_core_s():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def compare(folder, repeats):
    scans, reports = read_scans(folder)
    ratios = []
    for _ in range(repeats):
        before_s = children_core_s()
        fuse(folder, "recording.pb", "pictures.pb")
        ours_s = children_core_s() - before_s
        before_s = time.process_time()
        tracks = fuse_with_stone_soup(scans)
        theirs_s = time.process_time() - before_s
        ratios.append(theirs_s / ours_s)
        print(f"{reports} reports: coastpic {reports / ours_s:,.0f} per core-second, "
              f"Stone Soup {reports / theirs_s:,.0f} (ending with {len(tracks)} tracks): {ratios[-1]:.0f} times", flush=True)
    print(f"coastpic fuse is {np.median(ratios):.0f} times as fast as Stone Soup (median; worst {min(ratios):.0f})")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", default="bay")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        coastpic("simulate", "--scenario", options.scenario, "--seconds", options.seconds, "--out", folder)
        coastpic("convert", "--in", folder / "recording.pb", "--out", folder / "recording.jsonl")
        compare(folder, options.repeats)


if __name__ == "__main__":
    main()
