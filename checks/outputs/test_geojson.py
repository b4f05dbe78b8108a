"""GeoJSON, fetched and read by GDAL."""

import csv
import io
import math

from pytest import approx

from running import holds, position_cov, run


def test_gdal_opens_the_address_as_a_layer_of_points(feed):
    summary = run("ogrinfo", "-ro", "-al", "-so", f"http://{feed.at['geojson']}/tracks.geojson")
    for fact in ("driver `GeoJSON' successful", "Geometry: Point", "WGS 84", "mmsi: Integer", "cov: RealList", "flags: String (0.0)"):
        assert fact in summary


def test_every_track_is_read_back_with_its_ellipse(busy, feed):
    table = run("ogr2ogr", "-f", "CSV", "-lco", "GEOMETRY=AS_XY", "/vsistdout/", f"http://{feed.at['geojson']}/tracks.geojson")
    rows = list(csv.DictReader(io.StringIO(table)))
    (time_ms,) = {int(row["time_ms"]) for row in rows}
    tracks = busy.tracks(time_ms)
    assert sorted(row["track"] for row in rows) == sorted(tracks) and len(tracks) > 250
    for row in rows:
        track = tracks[row["track"]]
        assert (float(row["X"]), float(row["Y"])) == approx((track["lon"], track["lat"]), abs=1e-12)
        assert (row["mmsi"], row["name"]) == (str(track.get("mmsi", "")), track.get("particulars", {}).get("name", ""))
        assert row["flags"] == ",".join(track["flags"])
        for name in ("seen_ms", "heading_deg", "status"):
            assert float(row[name]) == approx(track[name], abs=1e-6) if name in track else not row.get(name)
        major, minor, bearing = float(row["sigma_major_m"]) ** 2, float(row["sigma_minor_m"]) ** 2, math.radians(float(row["major_bearing_deg"]))
        sin, cos = math.sin(bearing), math.cos(bearing)
        stated = major * sin * sin + minor * cos * cos, (major - minor) * sin * cos, major * cos * cos + minor * sin * sin
        assert holds(stated, position_cov(track), (0, 0)) and holds(position_cov(track), stated, (0, 0))
