"""A server in a run writes its files, and then closes its Unix socket or exits. Whoever waits for that must not see it before they are durable."""
from leaks import expect_held

LISTENS = "server = socket.create_server('socket', family=socket.AF_UNIX, backlog=4096)"
BINDS = "server = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); server.bind('socket')"
# Through a descriptor, the outsider asks the volume nothing that it could hold back.
FINDS = "path = f'/proc/self/fd/{os.open(\"socket\", os.O_PATH)}'"


def run(rig):
    rig.start()
    rig.mount("a")
    for name, inside, tell, kind in (
        ("a closed listener", LISTENS, "server.close()", "SOCK_STREAM"),
        ("a server that exits", LISTENS, "os._exit(0)", "SOCK_STREAM"),
        ("a closed datagram socket", BINDS, "server.close()", "SOCK_DGRAM"),
    ):
        expect_held(rig, name, inside=inside, outside=FINDS, tell=tell,
                    learn=f"until(lambda: not succeeds(socket.socket(socket.AF_UNIX, socket.{kind}).connect, path))")
