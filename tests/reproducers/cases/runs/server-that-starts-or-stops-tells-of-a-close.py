"""A server in a run writes its files, and then starts or stops listening. Whoever waits for that must not see it before they are durable."""
from leaks import expect_held


def run(rig):
    rig.start()
    rig.mount("a")
    dials = "succeeds(socket.create_connection, ('127.0.0.1', {}))"
    expect_held(rig, "an opened port", tell="server = socket.create_server(('', 7001))", learn=f"until(lambda: {dials.format(7001)})")
    expect_held(rig, "a closed port", inside="server = socket.create_server(('', 7002))", tell="server.close()",
                learn=f"time.sleep(0.3), until(lambda: not {dials.format(7002)})")
    expect_held(rig, "a Unix socket that listens", inside="server = socket.socket(socket.AF_UNIX); server.bind('socket')", tell="server.listen()",
                learn="until(lambda: succeeds(socket.socket(socket.AF_UNIX).connect, 'socket'))")
