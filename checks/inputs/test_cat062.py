"""CAT062 that libasterix encodes goes through the agent, live over UDP and recorded across midnight."""

import json
import math
import random
import socket
import time

import pytest
from asterix.generated import Cat_062_1_19 as CAT062
from random_items import some_of
from running import Cluster, offset_m, wait_for

DAY_S = 86400
BUS = 9
COAST = {
    "name": "solent", "bounds": {"west": -2, "south": 50, "east": 0, "north": 51},
    "sites": [{"id": site, "kind": "radar", "lat": 50.7, "lon": -1.3, "range_m": 30000} for site in ("live", "recorded")],
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cat062") / "cluster", COAST) as running:
        yield running


def track(number, time_s, lat, lon, ve=0.0, vn=0.0, first=0, last=0, simulated=0, **others):
    return CAT062.cv_record.create({
        **others,
        "010": (("SAC", 25), ("SIC", 3)), "040": number, "070": (float(time_s % DAY_S), "s"),
        "105": (("LAT", (lat, "°")), ("LON", (lon, "°"))),
        "185": (("VX", (ve, "m/s")), ("VY", (vn, "m/s"))),
        "080": (0, (("SIM", simulated), ("TSE", last), ("TSB", first), ("FPC", 0), ("AFF", 0), ("STP", 0), ("KOS", 0), None)),
        "500": {"APC": (("X", (30.0, "m")), ("Y", (10.0, "m"))), "COV": (-12.0, "m"), "ATV": (("X", (1.0, "m/s")), ("Y", (0.5, "m/s")))},
    })


def block(*records):
    return CAT062.create(list(records)).unparse().to_bytes()


def afloat(items):
    """Keep the same items, with the heights, class and ages of a vessel that a radar sees."""
    items.update({name: 0 for name in ("130", "135", "136", "300") if name in items})
    if "290" in items:
        items["290"] = {sensor: age % 20 for sensor, age in {"PSR": 0, **items["290"]}.items()}
    return items


def test_live_tracks_are_read_among_every_other_item_of_the_edition(cluster):
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        address = probe.getsockname()
    agent = cluster.agent("live", "asterix", f"udp://{address[0]}:{address[1]}")
    wait_for("agent", lambda: cluster.agent_log("live"))
    time.sleep(0.5)

    chance, second = random.Random(62), int(time.time())
    items = [item.cv_non_spare for item in CAT062.cv_record.cv_items_list if hasattr(item, "cv_non_spare")]
    truth = {number: (50.1 + number // 20 * 0.05, -1.9 + number % 20 * 0.08, chance.randint(-40, 40) / 4, chance.randint(-40, 40) / 4)
             for number in range(200)}
    records = [track(number, second, *state, **afloat(some_of(items, chance))) for number, state in truth.items()]
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(b"\x3e\x00\x09noise!", address)
        sender.sendto(block(track(900, second, 50.95, -1.0, simulated=1), track(901, second, 50.95, -1.2, ve=200.0)), address)
        sender.sendto(block(track(902, second, 50.95, -1.4, **{"300": BUS})), address)
        for at in range(0, len(records), 4):  # two blocks to a datagram, behind one of another category
            sender.sendto(b"\x41\x00\x04\x00" + block(*records[at:at + 2]) + block(*records[at + 2:at + 4]), address)

    shown = cluster.final_tracks(second + 6)
    agent.terminate()
    agent.wait()
    assert cluster.agent_log("live")[-1]["bad_frames"] == 1
    assert [cluster.agent_log("live")[-1][f"omitted_{why}"] for why in ("aircraft", "unreal", "unmeasured", "no_vessel")] == [1, 1, 0, 1]
    assert len(shown) == len(truth)
    for fused in shown:
        lat, lon, ve, vn = truth[int(fused["sources"][0]["label"].split("@")[0].removeprefix("25.3."))]
        assert math.dist(offset_m((lat, lon), (fused["lat"], fused["lon"])), (6 * ve, 6 * vn)) < 1
        assert math.dist((fused["ve"], fused["vn"]), (ve, vn)) < 0.01
        cov = [fused["cov"][at] - hull for at, hull in zip((0, 1, 4), fused.get("extent", (0, 0, 0)))]
        ee, en, nn = cov[0] - 30**2, cov[1] + 12**2, cov[2] - 10**2
        assert ee > 0 and ee * nn > en * en and cov[1] < 0, "the ellipse holds the stated one, and leans as it does"


def test_a_recording_crosses_midnight_and_uses_a_number_again(cluster, tmp_path):
    blocks = []
    for after_s in range(12):
        time_s = DAY_S - 6 + after_s
        size = (("LENGTH", (84.0, "m")), None), (("ORIENTATION", (90.0, "°")), None), (("WIDTH", (13.0, "m")), None)
        ages = {"TRK": (0.25, "s"), "PSR": (2.5, "s"), "ADS": (100.0, "s")}
        records = [track(1, time_s, 50.9, -1.5 + after_s * 5 / 70_340, ve=5.0, **{"270": size, "290": ages})]
        if after_s <= 5:
            records.append(track(2, time_s, 50.92, -1.0, last=int(after_s == 5)))
        elif after_s >= 7:
            records.append(track(2, time_s, 50.98, -0.5, first=int(after_s == 7)))
        blocks.append(block(*records))
    (tmp_path / "tracks.ast").write_bytes(b"".join(blocks))
    start = int(time.time()) + 1
    assert cluster.replay("recorded", "asterix", tmp_path / "tracks.ast", start).wait() == 0

    labels = {}
    for report in cluster.reports(start, start + 20):
        if report["site"] == "recorded":
            assert report["verdict"] == "accepted", json.dumps(report)
            if round(report["lat"], 3) == 50.9:
                assert (report["heading_deg"], report["particulars"]) == (90, {"length_m": 84, "beam_m": 13})
                assert report["time_ms"] - report["seen_ms"] in (2500, 3500)
            labels.setdefault((report["label"], round(report["lat"], 3)), []).append(report["time_ms"] // 1000 - start)
    assert len({label for label, _ in labels}) == 3
    assert {lat: sorted(seconds) for (_, lat), seconds in labels.items()} == {
        50.9: list(range(1, 12)), 50.92: list(range(1, 5)), 50.98: list(range(7, 12))}
