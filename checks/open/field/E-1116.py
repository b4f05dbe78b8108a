"""An IVEF server compresses what it sends with zlib, as V-145 recommends. In the control it does not."""
import zlib

from lib import *


def trial():
    c = Cluster()

    def talk(connection):
        packer = zlib.compressobj()
        wrap = (lambda data: data) if CONTROL else lambda data: packer.compress(data) + packer.flush(zlib.Z_SYNC_FLUSH)
        connection.recv(4096)
        connection.sendall(wrap(ivef(f'<LoginResponse ResponseOn="{uuid.uuid4()}" Result="1"/>')))
        while True:
            connection.sendall(wrap(objects(track_data(1, *place(0, 0)) + vessel_data(1, 235000001, "GREY HERON"))))
            time.sleep(1)
    serve(8043, talk)
    c.agent("neighbour", "--format", "ivef", "--from", "tcp://127.0.0.1:8043")
    shown = until(c.tracks, 30)
    named = [w for w in warnings_of("neighbour") if "compress" in w or "zlib" in w]
    return not shown and not named, f"after 30 s: {len(shown)} of 1 tracks, and {len(warnings_of('neighbour'))} warnings"


main(trial)
