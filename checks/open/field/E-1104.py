"""An IVEF server does as the schema says: it begins the default service at the login, and a ServiceRequest with no Area stops all services.

In the control it ignores requests.
"""
from lib import *

requests = []


def talk(connection):
    stopped = threading.Event()
    connection.recv(4096)
    connection.sendall(ivef(f'<LoginResponse ResponseOn="{uuid.uuid4()}" Result="1"/>'))

    def listen():
        for line in connection.makefile():
            if "<ServiceRequest" in line:
                requests.append(line[line.index("<ServiceRequest"):line.index("</Body")])
                connection.sendall(ivef(f'<ServiceRequestResponse ResponseOn="{uuid.uuid4()}" Result="1"/>'))
                if "<Area" not in line and not CONTROL:
                    stopped.set()
    spawn(listen)
    while True:
        time.sleep(1)
        connection.sendall(ivef(f'<Ping TimeStamp="{stamp()}"/>') if stopped.is_set() else objects(track_data(1, *place(0, 0)) + vessel_data(1, 235000001, "GREY HERON")))


def trial():
    c = Cluster()
    serve(8043, talk)
    c.agent("neighbour", "--format", "ivef", "--from", "tcp://127.0.0.1:8043")
    time.sleep(20)
    return not c.tracks(), f"{len(c.tracks())} of 1 tracks, {len(warnings_of('neighbour'))} warnings; the agent asked for {requests}"


main(trial)
