"""A radar's tracks that libasterix encodes, in categories 048 and 010, are logged where geographiclib puts them."""

import math
import random
import time

import pytest
from asterix.generated import Cat_010_1_1 as CAT010
from asterix.generated import Cat_034_1_29 as CAT034
from asterix.generated import Cat_048_1_31 as CAT048
from geographiclib.geodesic import Geodesic
from random_items import some_of
from running import Cluster

ANTENNA = 50.7, -1.3
MILE = 1852
SOURCE = ("SAC", 25), ("SIC", 4)
COAST = {
    "name": "solent", "bounds": {"west": -2, "south": 50, "east": 0, "north": 51.2},
    "sites": [{"id": site, "kind": "radar", "lat": 50.7, "lon": -1.3, "range_m": 40000} for site in ("cat048", "cat010")],
}

# Classes and heights that rule out no vessel: an angel or perhaps a turbine; an unknown fleet; a mast.
AFLOAT = {(CAT048, "030"): [5, 23], (CAT010, "300"): 0, (CAT010, "091"): 16}
# A bird, a flock, a car and a helicopter; a bus, and something at 500 feet.
NO_VESSELS = {"cat048": [{"030": [13, code]} for code in (19, 20, 6, 24)], "cat010": [{"300": 9}, {"091": (500.0, "ft")}]}


def block(category, chance, items, without=()):
    others = [item.cv_non_spare for item in category.cv_record.cv_items_list
              if hasattr(item, "cv_non_spare") and item.cv_non_spare.cv_name not in without]
    drawn = {name: AFLOAT.get((category, name), value) for name, value in some_of(others, chance).items()}
    return category.create([category.cv_record.create({**drawn, "010": SOURCE, **items})]).unparse().to_bytes()


def north_marker(chance):
    place = ("HGT", 40), ("LAT", (ANTENNA[0], "°")), ("LON", (ANTENNA[1], "°"))
    return block(CAT034, chance, {"000": 1, "120": place, "050": {"COM": 0, "PSR": 0xE0, "MDS": 0}})


def cat048(chance, number, range_m, bearing, speed, course, **stated):
    return north_marker(chance) + block(CAT048, chance, {
        "140": (100.0, "s"), "161": number, "170": (0,), "020": ((("TYP", 1), 0, 0, 0, 0, None),),
        "040": (("RHO", (range_m / MILE, "NM")), ("THETA", (bearing, "°"))),
        "200": (("GSP", (speed / MILE, "NM/s")), ("HDG", (course, "°"))), **stated,
    }, without=("090", "110"))


def cat010(chance, number, range_m, bearing, speed, course, **stated):
    there = Geodesic.WGS84.Direct(*ANTENNA, bearing, range_m)
    east_m, north_m = range_m * math.sin(math.radians(bearing)), range_m * math.cos(math.radians(bearing))
    position = [{"040": (("RHO", (range_m, "m")), ("TH", (bearing, "°")))},
                {"041": (("LAT", (there["lat2"], "°")), ("LON", (there["lon2"], "°")))},
                {"042": (("X", (east_m, "m")), ("Y", (north_m, "m")))}][number % 3]
    return block(CAT010, chance, {
        "000": 1, "140": (100.0, "s"), "161": number, "020": ((("TYP", 3), 0, 0, 0, 0, None),), "170": (0,), **position,
        "200": (("GSP", (speed / MILE, "NM/s")), ("TRA", (course, "°"))), **stated,
    }, without=("040", "041", "042", "090"))


@pytest.mark.parametrize(("encode", "flags", "rounding_m"), [(cat048, (), 6), (cat010, ("--antenna", "50.7,-1.3"), 2)])
def test_tracks_are_read_among_every_other_item(tmp_path, encode, flags, rounding_m):
    chance, site = random.Random(48), encode.__name__
    truth = {number: (chance.uniform(500, 30_000), chance.uniform(0, 359), chance.uniform(0, 15), chance.uniform(0, 359)) for number in range(300)}
    vessels = [encode(chance, number, *state) for number, state in truth.items()]
    others = [encode(chance, 900 + k, 5000, 10, 5, 90, **stated) for k, stated in enumerate(NO_VESSELS[site])]
    (tmp_path / "tracks.ast").write_bytes(b"".join(vessels + others))
    with Cluster(tmp_path / "cluster", COAST) as cluster:
        start = int(time.time()) + 1
        assert cluster.replay(site, "asterix", tmp_path / "tracks.ast", start, *flags).wait() == 0
        counts = cluster.agent_log(site)[-1]
        assert (counts["bad_frames"], counts["omitted_aircraft"] + counts["omitted_no_vessel"]) == (0, len(others))
        reports = cluster.reports(start, start + 1)
    assert len(reports) == len(truth)
    for report in reports:
        range_m, bearing, speed, course = truth[int(report["label"].split("@")[0].removeprefix("25.4."))]
        seen = Geodesic.WGS84.Direct(*ANTENNA, bearing, range_m)
        then = Geodesic.WGS84.Direct(seen["lat2"], seen["lon2"], course, speed)
        assert report["verdict"] == "accepted"
        assert Geodesic.WGS84.Inverse(then["lat2"], then["lon2"], report["lat"], report["lon"])["s12"] < rounding_m
        assert math.dist((report["ve"], report["vn"]), (speed * math.sin(math.radians(course)), speed * math.cos(math.radians(course)))) < 0.1
