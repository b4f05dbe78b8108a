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
def history(tmp_path_factory):
    """Run a scenario through one node, and return the export, one second's pictures and the files once they have closed."""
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
        time.sleep(STRETCH_S - time.time() % STRETCH_S + 5)
        cluster = json.loads(manifest.read_text())
        regions = get(cluster, "/v1/regions")[0]["regions"]
        exported = [report for region in regions for report in get(cluster, f"/v1/regions/{region['id']}/reports")]
        second = (min(report["time_ms"] for report in exported) // 1000 + 20) * 1000
        pictures = [get(cluster, f"/v1/regions/{region['id']}/pictures/{second}?revision={revision}")[0]
                    for region in regions for revision in (0, 10)]
    finally:
        up.terminate()
        up.wait()
    return exported, pictures, Path(cluster["nodes"][0]["data_dir"]) / "history"


def query(text):
    database = duckdb.connect()
    database.execute((ROOT / "docs" / "history.sql").read_text())
    rows = database.sql(text)
    return [dict(zip(rows.columns, row)) for row in rows.fetchall()]


def identity(report):
    return report["site"], report["time_ms"], report["label"], report["logged_ms"], report["verdict"]


def test_duckdb_reads_what_was_logged(history):
    exported, _, files = history
    read = query(f"FROM reports('{files}/*/*/*.parquet')")
    assert len(read) == len(exported) > 10_000
    for got, want in zip(sorted(read, key=identity), sorted(exported, key=identity)):
        assert identity(got) == identity(want)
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
