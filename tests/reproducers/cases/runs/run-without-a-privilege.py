"""Whichever capability root lacks, a run refuses, or its closes wait, or it holds its packets."""
from leaks import expect_held


def run(rig):
    rig.start()
    rig.mount("a")
    for port, capability in enumerate(("sys_admin", "net_admin", "net_raw", "sys_ptrace", "sys_resource", "kill", "setuid", "all"), 7000):
        expect_held(rig, f"a connection without {capability}", prefix=["setpriv", f"--bounding-set=-{capability}"], must_arrive=False,
                    outside=f"server = socket.create_server(('', {port}))", tell=f"socket.create_connection(('127.0.0.1', {port}))", learn="server.accept()")
