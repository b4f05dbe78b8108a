"""CAT062, read by Wireshark (edition 1.19) and by asterix-decoder (1.18, which is the same in these items)."""

import json
import math
import sys
from collections import defaultdict

import pytest

from running import holds, offset_m, position_cov, run, turn

# Our names for the figures, then Wireshark's, then asterix-decoder's.
FIGURES = {
    "sac": ("010_SAC", "I010.SAC"), "sic": ("010_SIC", "I010.SIC"), "time_s": ("070_VALUE", "I070.ToT"),
    "lat": ("105_LAT", "I105.Lat"), "lon": ("105_LON", "I105.Lon"), "ve": ("185_VX", "I185.Vx"), "vn": ("185_VY", "I185.Vy"),
    "id": ("245_CHR", "I245.TId"), "number": ("040_VALUE", "I040.TrkN"),
    "first": ("080_TSB", "I080.TSB"), "last": ("080_TSE", "I080.TSE"), "coasting": ("080_CST", "I080.CST"), "dark": ("080_ADS", "I080.ADS"),
    "emergency": ("080_EMS", "I080.EMS"),
    "sigma_e": ("500_APC_X", "I500.APC.APC_X"), "sigma_n": ("500_APC_Y", "I500.APC.APC_Y"), "cross": ("500_COV_VALUE", "I500.COV.COV_XY"),
    "sigma_lat": ("500_APW_LAT", "I500.APW.APW_Lat"), "sigma_lon": ("500_APW_LON", "I500.APW.APW_Long"),
    "sigma_ve": ("500_ATV_X", "I500.ATV.ATV_X"), "sigma_vn": ("500_ATV_Y", "I500.ATV.ATV_Y"),
}


def wireshark(datagrams, folder):
    run("text2pcap", "-q", "-u", "8600,8600", "-", folder / "feed.pcap", input="".join(f"0000 {d.hex(' ')}\n" for d in datagrams))
    tshark = ("tshark", "-r", folder / "feed.pcap", "-o", "asterix.i062_version:Version 1.19")
    assert run(*tshark, "-Y", "_ws.malformed or _ws.expert or not asterix") == ""
    for packet in run(*tshark, "-Tfields", *(f"-easterix.062_V1_19_{names[0]}" for names in FIGURES.values())).splitlines():
        for values in zip(*(column.split(",") for column in packet.split("\t")), strict=True):
            yield {name: text if name == "id" else float.fromhex(text) if "0x" in text else float(text) for name, text in zip(FIGURES, values)}


def parsed(datagrams, folder):
    (folder / "feed.ast").write_bytes(b"".join(datagrams))
    program = "import asterix, json; print(json.dumps(asterix.parse(open('feed.ast', 'rb').read())))"
    return json.loads(run(sys.executable, "-c", program, cwd=folder))


def asterix_decoder(datagrams, folder):
    for record in parsed(datagrams, folder):
        def value(path, item=record):
            for key in path.split("."):
                item = item[key]
            return item["val"]
        yield {name: value(names[1]) for name, names in FIGURES.items()}


@pytest.fixture(params=[wireshark, asterix_decoder])
def records(request, feed, tmp_path):
    return list(request.param(feed.cat062, tmp_path))


def test_every_track_is_read_back_and_no_more_certain(busy, feed, records):
    for time_ms in feed.times_ms:
        tracks = busy.tracks(time_ms)
        sent = [r for r in records if r["time_s"] == time_ms // 1000 % 86400 and not r["last"]]
        assert sorted(r["id"] for r in sent) == sorted(tracks) and len(tracks) > 250
        for r in sent:
            track = tracks[r["id"]]
            assert (r["sac"], r["sic"]) == (52, 9)
            assert (r["dark"], r["coasting"]) == ("dark" in track["flags"], "coasting" in track["flags"])
            assert r["emergency"] == ("distress" in track["flags"])
            offset, slip = offset_m(track, r["lat"], r["lon"]), (r["ve"] - track["ve"], r["vn"] - track["vn"])
            assert math.hypot(*offset) < 0.43 and max(map(abs, slip)) <= 0.125
            assert holds((r["sigma_e"] ** 2, r["cross"] * abs(r["cross"]), r["sigma_n"] ** 2), position_cov(track), offset)
            assert r["sigma_e"] < 1.25 * math.sqrt(track["cov"][0]) + 1
            east_m, north_m = offset_m(track, track["lat"] + r["sigma_lat"], track["lon"] + r["sigma_lon"])
            assert holds((east_m**2, 0, north_m**2), position_cov(track), offset)
            assert holds((r["sigma_ve"] ** 2, 0, r["sigma_vn"] ** 2), track["cov"][7:], slip)


def test_age_heading_and_size_are_read_back(busy, feed, tmp_path):
    records = parsed(feed.cat062, tmp_path)
    time_ms = feed.times_ms[0]
    sent = {r["I245"]["TId"]["val"]: r for r in records if r["I070"]["ToT"]["val"] == time_ms // 1000 % 86400}
    for name, track in busy.tracks(time_ms).items():
        if track["seen_ms"]:
            assert 0 <= sent[name]["I290"]["PSR"]["PSR"]["val"] - min(63.75, (time_ms - track["seen_ms"]) / 1000) < 0.25
        size = {part.lower(): value["val"] for part, value in sent[name].get("I270", {}).items()}
        assert size.get("len", 0) == min(127, track.get("particulars", {}).get("length_m", 0))
        assert abs(turn(size["ori"], track["heading_deg"])) < 1.41 if "heading_deg" in track else "ori" not in size


def test_a_track_begins_and_then_keeps_its_number(records):
    numbers, shown = defaultdict(set), set()
    for r in records:
        numbers[r["id"]].add(r["number"])
        assert bool(r["first"]) == (r["number"] not in shown)
        (shown.remove if r["last"] else shown.add)(r["number"])
    assert {len(held) for held in numbers.values()} == {1}
