"""A shore network's real AIS goes through one agent and through five. pyais says what is in it."""

import json
import math
import os
import time
from collections import defaultdict
from dataclasses import dataclass
from datetime import UTC, datetime
from itertools import accumulate
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import quote

import pyais
import pytest
from pyais.constants import ShipType
from running import Cluster, offset_m

RECORDING = Path(os.environ.get("COASTPIC_RECORDINGS", "absent")) / "danish-ais/stream_example.txt"
pytestmark = pytest.mark.skipif(not RECORDING.is_file(), reason="set COASTPIC_RECORDINGS to the folder of real recordings")

KNOT = 1852 / 3600
SITES = [f"ais-{n}" for n in range(5)]
# The network reaches from Greenland to Aden. Several regions put seams through the Danish straits.
COAST = {
    "name": "denmark", "bounds": {"west": -75, "south": 5, "east": 55, "north": 80}, "sites_per_region": 2,
    "sites": [{"id": site, "kind": "ais", "lat": 55.2 + 0.5 * n, "lon": 9 + n, "range_m": 60000} for n, site in enumerate(SITES)],
}


@dataclass
class Heard:
    after_s: float  # from the recording's first whole second with a position
    message: object
    passed_on_s: float = 0  # the latest time in the recording so far, since they are not quite in order
    lag_s: float = 0  # from the second that a fix states to its reception, if that is long

    def place(self):
        return self.message.lat, self.message.lon


def decode():
    """Return each message with its time."""
    messages, parts = [], []
    for line in RECORDING.read_text().split():
        fields = line.split(",")
        if fields[0] == "$PGHP":
            received = datetime(*map(int, fields[2:8]), int(fields[8]) * 1000, UTC).timestamp()
            continue
        if line.partition("*")[2][2:]:  # a distant station's own time of reception, after the checksum
            received = float(fields[-1])
        parts.append(line)
        if fields[1] == fields[2]:
            messages.append(Heard(received, pyais.decode(*parts)))
            parts = []
    first = math.floor(next(heard.after_s for heard in messages if has_position(heard.message)))
    latest = accumulate((heard.after_s for heard in messages), max)
    return [Heard(heard.after_s - first, heard.message, passed_on - first, lag_s(heard)) for heard, passed_on in zip(messages, latest)]


def lag_s(heard):
    second = getattr(heard.message, "second", 60)
    lag = (heard.after_s - second) % 60
    return lag if second < 60 and 5 < lag < 55 else 0


def has_position(m):
    return m.msg_type in (1, 2, 3, 18, 19, 27) and abs(m.lat) <= 90 and abs(m.lon) <= 180 and (m.lat, m.lon) != (0, 0)


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    messages, folder = decode(), tmp_path_factory.mktemp("danish")
    vessels = defaultdict(list)  # for each MMSI, the positions of each vessel that uses it
    for heard in filter(lambda heard: has_position(heard.message), messages):
        holders = vessels[heard.message.mmsi]
        near = [fixes for fixes in holders if math.hypot(*offset_m(fixes[-1].place(), heard.place())) < 5000]
        near[0].append(heard) if near else holders.append([heard])

    with Cluster(folder / "one", COAST) as one, Cluster(folder / "five", COAST) as five:
        start = int(time.time()) + 2
        vessels_only = "ais", RECORDING, start, "--aids=false"
        agents = [one.replay(SITES[0], *vessels_only)] + [five.replay(site, *vessels_only) for site in SITES]
        assert [agent.wait() for agent in agents] == [0] * len(agents)
        end = start + math.ceil(max(heard.after_s for heard in messages)) + 1
        seconds = range(start + 1, end + 1)
        yield SimpleNamespace(
            messages=messages, vessels=vessels, cluster=one, start=start, end=end,
            one={second: one.final_tracks(second) for second in seconds},
            five={second: five.final_tracks(second) for second in seconds})


def by_mmsi(tracks):
    grouped = defaultdict(list)
    for track in sorted(tracks, key=lambda track: track["lat"]):
        grouped[track.get("mmsi", 0)].append(track)
    return grouped


def test_every_sentence_is_read_and_every_report_accepted(run):
    figures = run.cluster.agent_log(SITES[0])[-1]
    print(figures)
    assert figures["frames"] == len(RECORDING.read_text().split())
    assert figures["accepted_reports"] > 0
    assert [figures[name] for name in ("bad_frames", "unused_fixes", "late_reports", "refused_reports", "stored_scans")] == [0] * 5


@pytest.mark.parametrize("agents", ["one", "five"])
def test_each_vessel_is_shown_once(run, agents):
    pictures = getattr(run, agents)
    shown = {mmsi: len(tracks) for mmsi, tracks in by_mmsi(pictures[run.end]).items()}
    print(f"{agents}: {sum(shown.values())} tracks of {len(shown)} MMSIs")
    assert shown == {mmsi: len(holders) for mmsi, holders in run.vessels.items()}
    for second, tracks in pictures.items():
        shown = by_mmsi(tracks)
        for mmsi, holders in run.vessels.items():
            heard = sum(fixes[0].passed_on_s <= second - run.start for fixes in holders)
            assert heard <= len(shown[mmsi]) <= len(holders), f"MMSI {mmsi} after {second - run.start} s"


def antenna_from(heard, track):
    """Return how far east and north of a fix a track puts its antenna. The track is of the hull's centre."""
    east_m, north_m = offset_m(heard.place(), (track["lat"], track["lon"]))
    degrees = heard.message.course if heard.message.heading >= 360 and heard.message.speed > 2 else heard.message.heading
    if degrees >= 360:
        return east_m, north_m
    hull, heading = track.get("particulars", {}), math.radians(degrees)
    ahead_m, aside_m = (hull.get("to_bow_m", 0) - hull.get("to_stern_m", 0)) / 2, (hull.get("to_starboard_m", 0) - hull.get("to_port_m", 0)) / 2
    return east_m - ahead_m * math.sin(heading) - aside_m * math.cos(heading), north_m - ahead_m * math.cos(heading) + aside_m * math.sin(heading)


def motion(last, fixes):
    """Return a fix's speed in m/s, and its course in radians. If it states none, they are those made good since a fix 9 s or more before."""
    if last.message.speed < 102.3 and last.message.course < 360:
        return last.message.speed * KNOT, math.radians(last.message.course)
    legs = [(last.after_s - last.lag_s - (heard.after_s - heard.lag_s), heard.place()) for heard in fixes]
    seconds, start = min((leg for leg in legs if leg[0] >= 9), default=(1, last.place()))
    east_m, north_m = offset_m(start, last.place())
    return math.hypot(east_m, north_m) / seconds, math.atan2(east_m, north_m)


@pytest.mark.parametrize("agents", ["one", "five"])
def test_each_vessel_is_where_pyais_says(run, agents):
    shown, distances = by_mmsi(getattr(run, agents)[run.end]), []
    for mmsi, holders in run.vessels.items():
        for fixes in holders:
            last = max(fixes, key=lambda heard: heard.after_s - heard.lag_s)  # and not a late copy of an older one
            speed, course = motion(last, fixes)
            way_m = speed * (run.end - run.start - last.after_s)
            reckoned = way_m * math.sin(course), way_m * math.cos(course)
            distances.append(min(math.dist(reckoned, antenna_from(last, t)) for t in shown[mmsi]))
            # A fix is up to 5 s older than its reception, and a speed under half a knot is taken for none.
            assert distances[-1] < 10 + 6 * speed, f"MMSI {mmsi}"
    distances.sort()
    print(f"{agents}: from pyais's fix reckoned on, median {distances[len(distances) // 2]:.1f} m, worst {distances[-1]:.1f} m")


def test_a_vessel_at_rest_is_logged_with_exactly_its_position(run):
    at_rest = {mmsi: holders[0] for mmsi, holders in run.vessels.items()
               if len(holders) == 1 and all(heard.message.speed == 0 for heard in holders[0])}
    reports = [report for report in run.cluster.reports(run.start, run.end + 1) if report.get("mmsi") in at_rest]
    assert {report["mmsi"] for report in reports} == set(at_rest)
    for report in reports:  # pyais rounds to a millionth of a degree
        assert any(math.dist(heard.place(), (report["lat"], report["lon"])) < 1e-6 for heard in at_rest[report["mmsi"]])
    print(f"{len(at_rest)} vessels at rest")


def test_each_report_has_the_heading_status_and_age_of_a_message(run):
    ages_s = []
    for report in run.cluster.reports(run.start, run.end + 1):
        seen_s = report.get("seen_ms", report["time_ms"]) / 1000 - run.start
        # A fix's own second is believed from 5 s before its reception to 1.5 s after.
        messages = [heard.message for fixes in run.vessels[report["mmsi"]] for heard in fixes if -1.5 <= heard.after_s - seen_s <= 5]
        # A transponder that has never had a fix is taken to have had one a minute before it was first heard.
        messages = [m for m in messages if getattr(m, "second", 60) <= 60]
        messages += [heard.message for fixes in run.vessels[report["mmsi"]] for heard in fixes
                     if getattr(heard.message, "second", 60) > 60 and abs(fixes[0].after_s - 60 - seen_s) < 0.01]
        stated = [(m.heading if getattr(m, "heading", 511) < 360 else None, getattr(m, "status", None)) for m in messages]
        assert (report.get("heading_deg"), report.get("status")) in stated, report
        ages_s.append(report["time_ms"] / 1000 - run.start - seen_s)
    print(f"{len(ages_s)} reports, up to {max(ages_s):.0f} s after their fixes")
    assert max(ages_s) > 10


def test_particulars_reach_the_picture_and_the_search(run):
    stated = {heard.message.mmsi: heard.message for heard in run.messages if heard.message.msg_type == 5}
    shown = by_mmsi(run.one[run.end])
    named = [(track, message) for mmsi, message in stated.items() for track in shown[mmsi]]
    print(f"{len(named)} vessels with particulars")
    assert len(named) > 100
    for track, m in named:
        expected = {"name": m.shipname, "call_sign": m.callsign, "length_m": m.to_bow + m.to_stern, "beam_m": m.to_port + m.to_starboard,
                    "imo": m.imo, "destination": m.destination.partition("@")[0].strip(), "draught_m": m.draught}
        if m.to_bow or m.to_port:  # otherwise the antenna's place is unknown
            expected |= {"to_bow_m": m.to_bow, "to_stern_m": m.to_stern, "to_port_m": m.to_port, "to_starboard_m": m.to_starboard}
        got = dict(track.get("particulars", {}))
        ship_type = got.pop("ship_type", 0)
        assert got == {name: value for name, value in expected.items() if value}
        assert ShipType.from_value(ship_type) == m.ship_type
    for track, m in named[::20]:
        for text in filter(None, (m.shipname, m.callsign)):
            found = json.loads(run.cluster.get(f"/v1/tracks?q={quote(text.lower())}&time_ms={run.end * 1000}&limit=100"))
            assert track["id"] in [match["id"] for match in found["tracks"]], text


def test_five_agents_are_no_more_certain_than_one(run):
    ratios = []
    for second in run.one:
        five = by_mmsi(run.five[second])
        for mmsi, tracks in by_mmsi(run.one[second]).items():
            assert len(five[mmsi]) == len(tracks), f"MMSI {mmsi} after {second - run.start} s"
            for alone, together in zip(tracks, five[mmsi]):
                assert {source["site"] for source in together["sources"]} == set(SITES)
                ratios += [b / a for a, b in zip(variances(alone["cov"]), variances(together["cov"]))]
    print(f"variance through five over that through one: {min(ratios):.9f} to {max(ratios):.9f}, of {len(ratios)}")
    assert min(ratios) > 1 - 1e-6


def variances(cov):
    """Return the variance of position in four directions, and of each speed."""
    ee, en, nn = cov[0], cov[1], cov[4]
    return ee, nn, ee + 2 * en + nn, ee - 2 * en + nn, cov[7], cov[9]
