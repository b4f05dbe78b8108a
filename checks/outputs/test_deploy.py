"""The files in deploy/, as far as they can be checked without systemd or Docker running."""

import contextlib
import json
import re
import shutil
import socket
import ssl

import pytest

from running import COASTPIC, ROOT, eventually, fetch, free_port, run, started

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
def optional_metrics(tmp_path):
    """The metrics of a cluster with what the demo lacks: a second sector, a witness, and a store, which is down."""
    coast, settings, folder = tmp_path / "coast.json", tmp_path / "settings.yaml", tmp_path / "cluster"
    coast.write_text(json.dumps(json.loads((ROOT / "examples/coast.json").read_text()) | {"sites_per_sector": 1}))
    with socket.socket() as store, contextlib.ExitStack() as nodes:
        store.bind(("127.0.0.1", 0))
        settings.write_text(json.dumps({"archive": {"url": "s3://history/coast", "endpoint": "http://%s:%d" % store.getsockname(),
                                                    "access_key_id": "key", "secret_access_key": "secret", "local_days": 2}}))
        port = free_port()
        run(COASTPIC, "init", "--coast", coast, "--settings", settings, "--dir", folder,
            f"--node=n1=127.0.0.2:{port}", f"--node=n2=127.0.0.3:{port}", f"--witness=w=127.0.0.4:{port}")
        for config in folder.glob("*/node.yaml"):
            nodes.enter_context(started("node", "--config", config))
        run(COASTPIC, "found", "--cluster", folder)
        token = json.loads((folder / "cluster.json").read_text())["console_token"]
        tls = ssl.create_default_context(cafile=folder / "authority/ca.pem")

        def scrape():
            return "".join(fetch(f"https://127.0.0.{host}:{port}/metrics", token, tls) for host in (2, 3, 4))

        eventually(lambda: "coastpic_final_age_seconds" in scrape())
        return scrape()


def test_every_series_that_the_alerts_name_is_served(busy, feed, agent_metrics, optional_metrics):
    def unserved():
        series = (busy.get("/metrics") + feed.metrics + agent_metrics + optional_metrics).splitlines()
        return [(name, matchers) for name, matchers in selectors if not any(selects(name, matchers, line) for line in series)]

    def selects(name, matchers, line):
        return re.match(name + "[{ ]", line) and all(re.search(f'{label}="({value})"', line) for label, value in re.findall(r'(\w+)=~?"(.*?)"', matchers))

    selectors = set(re.findall(r"(coastpic_\w+)(\{.*?\})?", (PROMETHEUS / "alerts.yaml").read_text()))
    eventually(lambda: "coastpic_final_age_seconds" in busy.get("/metrics"))
    assert len(selectors) > 15 and unserved() == []


def test_the_metrics_follow_the_conventions(busy, feed):
    for text in (busy.get("/metrics"), feed.metrics):
        run("promtool", "check", "metrics", input="".join(line for line in text.splitlines(True) if "coastpic_" in line))


@pytest.mark.parametrize("unit", sorted((ROOT / "deploy/systemd").iterdir()), ids=lambda unit: unit.name)
def test_systemd_finds_nothing_wrong_with_a_unit(unit, tmp_path, capfd):
    copy = tmp_path / unit.name.replace("@", "@example")
    copy.write_text(unit.read_text().replace("/usr/local/bin/coastpic", str(COASTPIC)))
    assert run("systemd-analyze", "verify", copy) + capfd.readouterr().err == ""
