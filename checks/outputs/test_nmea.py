"""NMEA, read by gpsd's gpsdecode, pyais and pynmea2."""

import json
import math
from collections import Counter

import pyais
import pynmea2
import pytest
from geographiclib.geodesic import Geodesic

from running import holds, offset_m, position_cov, run, turn, velocity_error

KNOT = 1852 / 3600


@pytest.fixture
def lines(feed):
    return b"".join(feed.nmea).decode("ascii").split("\r\n")[:-1]


def by_gpsdecode(lines):
    for text in run("gpsdecode", "--unscaled", input="\n".join(lines) + "\n").splitlines():
        m = json.loads(text)
        if m["type"] == 5:
            m.update(draught=m["draught"] / 10)
        if m["type"] == 1:
            m.update(lat=m["lat"] / 600_000, lon=m["lon"] / 600_000, speed=m["speed"] / 10, course=m["course"] / 10)
        yield m


def by_pyais(lines):
    for message in pyais.stream.IterMessages(line.encode() for line in lines):
        assert message.is_valid
        m = message.decode().asdict()
        yield {**m, "type": m["msg_type"], "shiptype": m.get("ship_type")}


def broadcasting(tracks):
    holders = Counter(track.get("mmsi") for track in tracks.values())
    return {t["mmsi"]: t for t in tracks.values() if "mmsi" in t and holders[t["mmsi"]] == 1 and "mmsi_conflict" not in t["flags"]}


@pytest.fixture(params=[by_gpsdecode, by_pyais])
def decode(request):
    return lambda lines: list(request.param([line for line in lines if line.startswith("!")]))


@pytest.fixture
def messages(decode, lines):
    return decode(lines)


def before(track, by_ms):
    """Return a track as it was reckoned to be some time earlier."""
    course, speed = math.degrees(math.atan2(track["ve"], track["vn"])), math.hypot(track["ve"], track["vn"])
    place = Geodesic.WGS84.Direct(track["lat"], track["lon"], course, -speed * by_ms / 1000)
    return {**track, "lat": place["lat2"], "lon": place["lon2"]}


@pytest.fixture
def seconds(busy, feed, lines):
    """The lines of each second to check. A second ends with its radar targets, and is known by the times of its measurements."""
    batches, lines = [[]], [line for line in lines if not line.startswith("$PCPCU")]
    for last, line in zip([""] + lines, lines):
        if last.startswith("$RATLL") and not line.startswith("$RATLL"):
            batches.append([])
        batches[-1].append(line)
    stated = [{(m["mmsi"], m.get("second")) for m in by_pyais(line for line in batch if line.startswith("!"))} for batch in batches]

    def batch_of(time_ms):
        measured = {(mmsi, track["seen_ms"] // 1000 % 60) for mmsi, track in broadcasting(busy.tracks(time_ms)).items()}
        fits = [len(measured & sent) for sent in stated]
        return batches[fits.index(max(fits))]

    return {time_ms: batch_of(time_ms) for time_ms in feed.times_ms}


def test_each_measurement_is_sent_once(busy, feed, messages):
    sent = Counter((m["mmsi"], m["second"]) for m in messages if m["type"] == 1 and m["second"] < 60)
    fresh = {(mmsi, t["seen_ms"] // 1000 % 60) for time_ms in feed.times_ms for mmsi, t in broadcasting(busy.tracks(time_ms)).items()
             if time_ms - t["seen_ms"] < 1000}
    assert max(sent.values()) == 1 and fresh <= sent.keys() and len(fresh) > 150


def test_ais_has_exactly_the_vessels_with_an_mmsi_of_their_own(busy, seconds, decode):
    for time_ms, lines in seconds.items():
        tracks = broadcasting(busy.tracks(time_ms))
        sent = [m for m in decode(lines) if m["type"] == 1]
        assert sorted(m["mmsi"] for m in sent) == sorted(tracks) and len(tracks) > 150
        for m in sent:
            track = tracks[m["mmsi"]]
            if m["second"] != 62:
                assert m["second"] == track["seen_ms"] // 1000 % 60
                track = before(track, time_ms - track["seen_ms"] // 1000 * 1000)
            offset = offset_m(track, m["lat"], m["lon"])
            assert math.hypot(*offset) < 0.2 and velocity_error(track, m["speed"] * KNOT, m["course"]) < 0.06
            assert not m["accuracy"] or holds((16.7, 0, 16.7), position_cov(track), offset)  # 95% within 10 m
            assert m["status"] == track.get("status", 15)
            assert abs(turn(m["heading"], track["heading_deg"])) <= 0.5 if "heading_deg" in track else m["heading"] == 511


def test_particulars(busy, feed, messages):
    known = {t["mmsi"]: t["particulars"] for time_ms in feed.times_ms for t in broadcasting(busy.tracks(time_ms)).values() if "particulars" in t}
    sent = [m for m in messages if m["type"] == 5 and m["mmsi"] in known]
    assert len(sent) > 100
    for m in sent:
        p = known[m["mmsi"]]
        assert (m["shipname"], m["callsign"]) == (p["name"].upper()[:20].strip(), p.get("call_sign", ""))
        assert (m["shiptype"], m["to_bow"] + m["to_stern"], m["to_port"] + m["to_starboard"]) == (p["ship_type"], p["length_m"], p["beam_m"])
        assert m["to_bow"] - m["to_stern"] in (0, 1), "the position is the hull's centre"
        assert (m["imo"], m["destination"], m["draught"]) == (p.get("imo", 0), p.get("destination", ""), round(p.get("draught_m", 0), 1))


def test_every_other_track_is_a_radar_target(busy, seconds):
    for time_ms, lines in seconds.items():
        tracks = busy.tracks(time_ms)
        targets = [pynmea2.parse(line, check=True) for line in lines if line.startswith("$RATLL")]
        sent = [t for t in targets if t.target_status != "L"]
        others = tracks.keys() - {track["id"] for track in broadcasting(tracks).values()}
        assert sorted(t.target_name for t in sent) == sorted(others) and len({t.target_number for t in sent}) == len(others) > 20
        for t in sent:
            track = tracks[t.target_name]
            assert t.timestamp.second == track["seen_ms"] // 1000 % 60
            assert math.hypot(*offset_m(before(track, time_ms - track["seen_ms"]), t.latitude, t.longitude)) < 0.14
