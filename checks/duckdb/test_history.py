"""DuckDB must find in a running cluster's history files the reports that the cluster exports."""

import json
import subprocess
import time
import urllib.request
from pathlib import Path

import duckdb
import pytest

ROOT = Path(__file__).resolve().parents[2]
COASTPIC = ROOT / "bin" / "coastpic"
STRETCH_S = 30


def get(cluster, path):
    request = urllib.request.Request(cluster["nodes"][0]["url"] + path,
                                     headers={"Authorization": "Bearer " + cluster["console_token"]})
    with urllib.request.urlopen(request) as answer:
        return [json.loads(line) for line in answer]


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    """Run a scenario through one node, and return the export and the files once they have closed."""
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
    finally:
        up.terminate()
        up.wait()
    return exported, Path(cluster["nodes"][0]["data_dir"]) / "history"


def identity(report):
    return report["site"], report["time_ms"], report["label"], report["logged_ms"], report["verdict"]


def test_duckdb_reads_what_was_logged(history):
    exported, files = history
    database = duckdb.connect()
    database.execute((ROOT / "docs" / "history.sql").read_text())
    rows = database.sql(f"FROM reports('{files}/*/*/*.parquet')")
    read = [dict(zip(rows.columns, row)) for row in rows.fetchall()]
    assert len(read) == len(exported) > 10_000
    for got, want in zip(sorted(read, key=identity), sorted(exported, key=identity)):
        assert identity(got) == identity(want)
        assert got["mmsi"] == want.get("mmsi")
        for field in "lat", "lon", "ve", "vn", "existence":
            assert float(got[field]) == want[field]
        assert all(abs(a - b) <= 1e-15 * abs(b) for a, b in zip(got["cov"], want["cov"], strict=True))


def test_a_report_takes_at_most_48_bytes(history):
    exported, files = history
    each = sum(path.stat().st_size for path in files.glob("*/*/*.parquet")) / len(exported)
    print(f"{len(exported)} reports, {each:.1f} bytes each")
    assert each <= 48
