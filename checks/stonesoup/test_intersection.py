"""The service's tracks are Stone Soup's covariance intersection of the sources and weights that they list.

The sites report on the whole second, so nothing is predicted and no motion model comes into it.
"""

import json

import numpy as np
import pymap3d
from stonesoup.mixturereducer.gaussianmixture import CovarianceIntersection
from stonesoup.types.state import GaussianState

from program import UPPER, covariance, fuse, in_plane, read_lines

START_MS = 1_800_000_000_000
LAT, LON = 50.7, -1.3
SITES = [f"radar-{i}" for i in range(5)]
VESSELS, SECONDS = 40, 8


def thin_covariance(random):
    """A radar's kind of ellipse, turned at random, with position and speed correlated."""
    angle = random.uniform(0, np.pi)
    turn = np.array([[np.cos(angle), -np.sin(angle)], [np.sin(angle), np.cos(angle)]])
    position = turn @ np.diag(random.uniform([15, 30], [25, 90]) ** 2) @ turn.T
    return np.kron([[1, 0.03], [0.03, 0.004]], position)


def write_run(folder):
    """Write a coast and a recording of honest sites, and return its reports by identity."""
    random = np.random.default_rng(1)
    (folder / "coast.json").write_text(json.dumps({
        "name": "check", "bounds": {"west": -2, "south": 50, "east": 0, "north": 51},
        "sites": [{"id": site, "kind": "radar", "lat": LAT + 0.01 * i, "lon": LON, "range_m": 40000} for i, site in enumerate(SITES)],
    }))
    shapes = {(site, vessel): thin_covariance(random) for site in SITES for vessel in range(VESSELS)}
    reports = {}
    with open(folder / "recording.jsonl", "w") as recording:
        for second in range(SECONDS):
            time_ms = START_MS + 1000 * second
            for site in SITES:
                tracks = []
                for vessel in range(VESSELS):
                    true_state = [1500 * (vessel % 8) + 5 * second, 1500 * (vessel // 8), 5, 0]
                    east, north, ve, vn = random.multivariate_normal(true_state, shapes[site, vessel] / 2)
                    lat, lon, _ = pymap3d.enu2geodetic(east, north, 0, LAT, LON, 0)
                    tracks.append({"label": str(vessel), "lat": lat, "lon": lon, "ve": ve, "vn": vn,
                                   "cov": shapes[site, vessel][UPPER].tolist(), "existence": 0.99})
                    reports[site, str(vessel), time_ms] = tracks[-1]
                print(json.dumps({"received_ms": time_ms, "scan": {"site": site, "time_ms": time_ms, "tracks": tracks}}), file=recording)
    return reports


def intersect(track, reports):
    """Intersect a track's sources, in the plane that has the track as its origin."""
    states = []
    for source in track["sources"]:
        report = reports[source["site"], source["label"], source["time_ms"]]
        mean = in_plane(report, track["lat"], track["lon"]) + [*source.get("shift_m", [0, 0]), 0, 0]
        states.append(GaussianState(mean, source.get("inflation", 1) * covariance(report)))
    return CovarianceIntersection.merge_components(*states, weights=[source["weight"] for source in track["sources"]])


def test_tracks_are_the_intersection_of_their_sources(tmp_path):
    reports = write_run(tmp_path)
    fuse(tmp_path, "recording.jsonl", "pictures.jsonl")
    last = [p for p in read_lines(tmp_path / "pictures.jsonl") if p["final"]][-1]
    assert len(last["tracks"]) == VESSELS
    for track in last["tracks"]:
        assert sum(source["weight"] > 0.01 for source in track["sources"]) >= 2
        expected = intersect(track, reports)
        mean = expected.state_vector.ravel()
        np.testing.assert_allclose(mean[:2], 0, atol=0.01)
        np.testing.assert_allclose(mean[2:], [track["ve"], track["vn"]], atol=0.001)
        ratios = np.linalg.eigvals(np.linalg.solve(expected.covar, covariance(track)))
        np.testing.assert_allclose(ratios, 1, atol=0.001)
