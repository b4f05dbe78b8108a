"""DuckDB must find in a running cluster's history files the reports that the cluster exports, and the tracks that it serves."""

import json
import subprocess
import time
import urllib.request
from pathlib import Path

import duckdb
import pytest

ROOT = Path(__file__).resolve().parents[2]
COASTPIC = ROOT / "bin" / "coastpic"
STRETCH_S = 15


def get(cluster, path):
    request = urllib.request.Request(cluster["nodes"][0]["url"] + path,
                                     headers={"Authorization": "Bearer " + cluster["console_token"]})
    with urllib.request.urlopen(request) as answer:
        return [json.loads(line) for line in answer]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Run a scenario through one node, and keep that up once the files of its finals have closed."""
    folder = tmp_path_factory.mktemp("cluster")
    scenario = ["--scenario", "bay", "--seconds", "30"]
    subprocess.run([COASTPIC, "simulate", *scenario, "--out", folder], check=True)
    manifest = folder / "nodes" / "cluster.json"
    up = subprocess.Popen([COASTPIC, "up", "--coast", folder / "coast.json", "--nodes", "1", "--dir", manifest.parent])
    try:
        while not manifest.exists():
            assert up.poll() is None
            time.sleep(0.1)
        subprocess.run([COASTPIC, "load", *scenario, "--cluster", manifest, "--consoles", "0,0,1"], check=True)
        time.sleep(2 * STRETCH_S - time.time() % STRETCH_S + 5)
        yield json.loads(manifest.read_text())
    finally:
        up.terminate()
        up.wait()


@pytest.fixture(scope="module")
def history(cluster):
    """Return the export, one second's pictures and the files."""
    regions = get(cluster, "/v1/regions")[0]["regions"]
    exported = [report for region in regions for report in get(cluster, f"/v1/regions/{region['id']}/reports")]
    second = (min(report["time_ms"] for report in exported) // 1000 + 20) * 1000
    pictures = [get(cluster, f"/v1/regions/{region['id']}/pictures/{second}?revision={revision}")[0]
                for region in regions for revision in (0, 10)]
    return exported, pictures, Path(cluster["nodes"][0]["data_dir"]) / "history"


def query(text):
    database = duckdb.connect()
    database.execute((ROOT / "docs" / "history.sql").read_text())
    rows = database.sql(text)
    return [dict(zip(rows.columns, row)) for row in rows.fetchall()]


def identity(report):
    return report["site"], report["time_ms"], report["label"], report["verdict"], report["logged_ms"]


def test_duckdb_reads_what_was_logged(history):
    exported, _, files = history
    read = query(f"FROM reports('{files}/*/*/*.parquet')")
    assert len(read) == len(exported) > 10_000
    for got, want in zip(sorted(read, key=identity), sorted(exported, key=identity)):
        assert identity(got)[:-1] == identity(want)[:-1]
        assert want["logged_ms"] - 1000 < got["logged_ms"] <= want["logged_ms"]  # the record's stamp, and the log's clock
        assert got["mmsi"] == want.get("mmsi")
        for field in "lat", "lon", "ve", "vn", "existence":
            assert float(got[field]) == want[field]
        assert all(abs(a - b) <= 1e-15 * abs(b) for a, b in zip(got["cov"], want["cov"], strict=True))


def test_a_report_takes_at_most_48_bytes(history):
    exported, _, files = history
    each = sum(path.stat().st_size for path in files.glob("*/*/*.parquet")) / len(exported)
    print(f"{len(exported)} reports, {each:.1f} bytes each")
    assert each <= 48


def test_duckdb_reads_what_was_shown(history):
    _, pictures, files = history
    served = {(picture["final"], track["id"]): track for picture in pictures for track in picture["tracks"]}
    read = query(f"FROM tracks('{files}/*/*/tracks/*.parquet') WHERE time_ms = {pictures[0]['time_ms']}")
    assert len(read) == len(served) > 100
    for got in read:
        want = served[got["final"], got["id"]]
        for field in "mmsi", "status", "seen_ms", "flags":
            assert got[field] == want.get(field)
        assert got["was"] == want.get("was", [])
        assert json.loads(got["particulars"]) == want.get("particulars")
        assert (got["heading_deg"] is None) == ("heading_deg" not in want)
        for field, within in ("lat", 1e-7), ("lon", 1e-7), ("ve", 1e-3), ("vn", 1e-3), ("existence", 1e-4):
            assert float(got[field]) == pytest.approx(want[field], abs=within)
        variances = 0, 4, 7, 9
        assert all(want["cov"][i] < got["cov"][i] < 1.05 * want["cov"][i] for i in variances)
        pairs = [(a, b) for a in variances for b in variances if a <= b]
        for (a, b), kept, shown in zip(pairs, got["cov"], want["cov"], strict=True):
            assert a == b or abs(kept - shown) <= 0.001 * (got["cov"][a] * got["cov"][b]) ** 0.5


@pytest.mark.parametrize("kind", ["bbox", "strip", "near"])
def test_duckdb_finds_the_same_passages(cluster, history, kind):
    _, pictures, files = history
    from_ms, to_ms = pictures[0]["time_ms"] - 18_000, pictures[0]["time_ms"] + 8000
    finals = f"(FROM tracks('{files}/*/*/tracks/*.parquet') WHERE final AND time_ms BETWEEN {from_ms} AND {to_ms})"
    ship = query(f"FROM {finals} WHERE mmsi IS NOT NULL AND time_ms = {to_ms - 9000} ORDER BY abs(ve) DESC LIMIT 1")[0]
    if kind == "near":
        area = f"near={ship['mmsi']}&within_m=1500"
        inside = f"""EXISTS (FROM {finals} ship WHERE ship.mmsi = {ship['mmsi']} AND ship.time_ms = t.time_ms AND t.mmsi IS DISTINCT FROM ship.mmsi
            AND pow((t.lat - ship.lat) * (111132.954 - 559.822 * cos(2 * radians(ship.lat)) + 1.175 * cos(4 * radians(ship.lat))), 2)
              + pow((t.lon - ship.lon) * (111412.84 * cos(radians(ship.lat)) - 93.5 * cos(3 * radians(ship.lat))), 2) <= 1500 * 1500)"""
    else:
        west, east = (round(float(ship["lon"]) + side * (0.05 if kind == "bbox" else 0.0001), 7) for side in (-1, 1))
        area, inside = f"bbox={west},-80,{east},80", f"lon BETWEEN {west} AND {east}"
    want = query(f"""
        SELECT id, arg_max(mmsi, time_ms) AS mmsi, min(time_ms) AS entered_ms, max(time_ms) AS left_ms
        FROM (SELECT *, time_ms - 1000 * dense_rank() OVER (PARTITION BY id ORDER BY time_ms) AS stay FROM {finals} t WHERE {inside})
        GROUP BY id, stay ORDER BY entered_ms, id""")
    got = get(cluster, f"/v1/passages?from_ms={from_ms}&to_ms={to_ms}&{area}")[0]
    brief, dark = sum(p["left_ms"] - p["entered_ms"] <= 1000 for p in want), sum(p["mmsi"] is None for p in want)
    print(f"{kind}: {len(want)} passages, {dark} dark, {brief} of 2 s or less")
    assert want and got["complete"]
    assert [{field: passage.get(field) for field in want[0]} for passage in got["passages"]] == want
