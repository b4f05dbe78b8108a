"""The files in deploy/, as far as they can be checked without systemd or Docker running."""

import contextlib
import json
import re
import shutil
import socket

import pytest

from running import COASTPIC, ROOT, Cluster, eventually, fetch, free_port, free_ports, run, started

PROMETHEUS = ROOT / "deploy/prometheus"


def test_the_alerts_fire_when_they_should_and_only_then():
    run("promtool", "test", "rules", PROMETHEUS / "alerts_test.yaml")
    for alert in re.findall(r"alert: (\w+)", (PROMETHEUS / "alerts.yaml").read_text()):
        assert alert in (PROMETHEUS / "alerts_test.yaml").read_text()


def test_the_example_configuration_loads(tmp_path):
    shutil.copytree(PROMETHEUS, tmp_path, dirs_exist_ok=True)
    (tmp_path / "token").touch()
    (tmp_path / "ca.pem").touch()
    run("promtool", "check", "config", tmp_path / "prometheus.yaml")


@pytest.fixture
def agent_metrics(busy, tmp_path):
    site, address = next(iter(busy.manifest["site_tokens"])), f"127.0.0.1:{free_port()}"
    with started("site", "--cluster", busy.file, "--site", site, "--format", "ais", "--from", f"udp://127.0.0.1:{free_port()}",
                 "--dir", tmp_path, "--metrics", address):
        eventually(lambda: "coastpic_agent" in fetch(f"http://{address}/metrics"))
        return fetch(f"http://{address}/metrics")


@pytest.fixture
def divided(tmp_path):
    """Two sectors, since one alone has no mail."""
    sites = [{"id": name, "kind": "radar", "lat": 50.5, "lon": lon, "range_m": 20000} for name, lon in (("west", -3), ("east", -1))]
    coast = {"name": "divided", "bounds": {"west": -4, "south": 50, "east": 0, "north": 51}, "sites": sites, "sites_per_sector": 1}
    (tmp_path / "coast.json").write_text(json.dumps(coast))
    with started("up", "--coast", tmp_path / "coast.json", "--nodes", 3, "--dir", tmp_path / "divided"):
        yield Cluster(tmp_path / "divided")


@pytest.fixture
def witness_metrics(tmp_path):
    folder, roles = tmp_path / "witnessed", {"n1": "--node", "n2": "--node", "w": "--witness"}
    ports = dict(zip(roles, free_ports(3 * len(roles))[::3]))  # a node takes the next two as well
    run(COASTPIC, "init", "--coast", ROOT / "examples/coast.json", "--dir", folder,
        *(f"{role}={name}=127.0.0.1:{ports[name]}" for name, role in roles.items()))
    with contextlib.ExitStack() as nodes:
        for name in roles:
            nodes.enter_context(started("node", "--config", folder / name / "node.yaml"))
        cluster = Cluster(folder)
        eventually(lambda: [socket.create_connection(("127.0.0.1", port)).close() for port in ports.values()])
        run(COASTPIC, "found", "--cluster", folder)
        eventually(lambda: "coastpic_witness_current" in cluster.get("/metrics"))
        return cluster.get("/metrics")


def test_every_series_that_the_alerts_and_the_dashboard_name_is_served(busy, divided, feed, agent_metrics, witness_metrics):
    def unserved():
        series = (busy.metrics() + divided.metrics() + feed.metrics + agent_metrics + witness_metrics).splitlines()
        return [(name, matchers) for name, matchers in selectors if not any(selects(name, matchers, line) for line in series)]

    def selects(name, matchers, line):
        return re.match(name + "[{ ]", line) and all(re.search(f'{label}="({value})"', line) for label, value in re.findall(r'(\w+)=~?"(.*?)"', matchers))

    queries = [panel["targets"][0]["expr"] for panel in json.loads((ROOT / "deploy/grafana/coastpic.json").read_text())["panels"]]
    selectors = set(re.findall(r"(coastpic_\w+)(\{.*?\})?", (PROMETHEUS / "alerts.yaml").read_text() + " ".join(queries)))
    eventually(lambda: "coastpic_final_age_seconds" in busy.metrics())
    eventually(lambda: "coastpic_final_age_seconds" in divided.metrics())
    assert len(selectors) > 15 and unserved() == []


def test_the_metrics_follow_the_conventions(busy, feed):
    for text in (busy.get("/metrics"), feed.metrics):
        run("promtool", "check", "metrics", input="".join(line for line in text.splitlines(True) if "coastpic_" in line))


@pytest.mark.parametrize("unit", sorted((ROOT / "deploy/systemd").iterdir()), ids=lambda unit: unit.name)
def test_systemd_finds_nothing_wrong_with_a_unit(unit, tmp_path, capfd):
    copy = tmp_path / unit.name.replace("@", "@example")
    copy.write_text(unit.read_text().replace("/usr/local/bin/coastpic", str(COASTPIC)))
    assert run("systemd-analyze", "verify", copy) + capfd.readouterr().err == ""
