"""An outsider gets a TCP port that a member had bound only once the member's earlier closes are durable."""
import os

from leaks import expect_held

IS_FREE = "succeeds(socket.socket().bind, ('127.0.0.1', 7000))"


def run(rig):
    rig.start()
    rig.mount("a")
    listens = "; lock.listen()" if os.environ.get("CONTROL") == "1" else ""
    expect_held(rig, "a freed port", inside="lock = socket.socket(); lock.bind(('127.0.0.1', 7000))" + listens, tell="lock.close()",
                outside=f"was_taken = not {IS_FREE}", learn=f"until(lambda: was_taken and {IS_FREE})", must_arrive=False)
