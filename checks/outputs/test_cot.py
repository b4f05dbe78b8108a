"""Cursor-on-Target, read by takproto, and over a live connection by PyTAK."""

import asyncio
import math
from configparser import ConfigParser

import pytak
import pytest
import takproto

from running import holds, offset_m, position_cov, velocity_error


def event_of(xml):
    return takproto.parse_proto(takproto.xml2proto(xml)).cotEvent


def check(event, track):
    offset = offset_m(track, event.lat, event.lon)
    assert math.hypot(*offset) < 0.01 and holds((event.ce**2, 0, event.ce**2), position_cov(track), offset)
    assert event.ce < math.sqrt(track["cov"][0] + track["cov"][4]) + 0.02
    assert velocity_error(track, event.detail.track.speed, event.detail.track.course) < 0.04
    assert (event.type, event.staleTime - event.startTime) == ("a-u-S", 10_000)
    assert event.detail.contact.callsign == "DISTRESS " * ("distress" in track["flags"]) + track.get("particulars", {}).get("name", track["id"])
    assert ("heading" in event.detail.xmlDetail, "AIS status" in event.detail.xmlDetail) == ("heading_deg" in track, "status" in track)
    assert ("MMSI" in event.detail.xmlDetail) == ("mmsi" in track) and all(flag in event.detail.xmlDetail for flag in track["flags"])


@pytest.mark.parametrize("over", ["tcp", "udp"])
def test_every_track_is_read_back_and_no_more_certain(busy, feed, over):
    events = [event_of(xml) for xml in (feed.cot_datagrams if over == "udp" else b"".join(feed.cot).split(b"\n")[:-1])]
    for time_ms in feed.times_ms:
        tracks = {f"coastpic.{name}": track for name, track in busy.tracks(time_ms).items()}
        sent = {event.uid: event for event in events if event.sendTime == time_ms}
        assert sent.keys() == tracks.keys() and len(tracks) > 250
        for uid, event in sent.items():
            check(event, tracks[uid])


def test_a_tak_client_can_connect(busy, feed):
    async def receive():
        config = ConfigParser({"COT_URL": f"tcp://{feed.at['cot']}"})["DEFAULT"]
        reader, _writer = await pytak.protocol_factory(config)
        worker = pytak.RXWorker(asyncio.Queue(), config, reader)
        return [await worker.readcot() for _ in range(500)]

    for xml in asyncio.run(asyncio.wait_for(receive(), 30)):
        event = event_of(xml.strip())
        check(event, busy.tracks(event.sendTime)[event.uid.removeprefix("coastpic.")])
