"""After a run that inherited a TCP socket and left input on it unread, the caller's own later reply is cut short when the caller closes it.

Kind: lost-data
Needs: plain use (a script under inetd or a socket unit, or one with `exec 3<>/dev/tcp/...`, that calls `tarn run` and then sends a result)
Promise: 145, "all output arrives", and 147. gate/README.md admits only that "input is read ahead".
Cause: `join` in gate/src/relay/sockets.rs sets SO_LINGER 0 on the caller's socket, and clears it only after `Stop::Ended`. A command that ends
    with unread input resets its stand-in, so the option stays, and the caller's `close` drops what is unsent. Traced by reading the option.
Fix: put an inherited socket's own setting back unless the run has failed.
Seen: 3 of 3 runs; the control held in 2 of 2.
"""
import contextlib
import os
import socket
import struct
import subprocess

BYTES = 1 << 20


def run(rig):
    rig.start()
    mount, server = rig.mount("a"), socket.create_server(("127.0.0.1", 7000))
    in_run = "" if os.environ.get("CONTROL") == "1" else f"{rig.binary} run . --"
    client, got = socket.create_connection(("127.0.0.1", 7000)), 0
    client.sendall(b"build, please\n"), client.shutdown(socket.SHUT_WR)
    with server.accept()[0] as peer:
        script = f"{in_run} sleep 0.5 && cat > /dev/null && head -c {BYTES} /dev/zero"
        subprocess.run(script, shell=True, cwd=mount, env=rig.env, stdin=peer, stdout=peer, check=True)
        print("SO_LINGER is", struct.unpack("2i", peer.getsockopt(socket.SOL_SOCKET, socket.SO_LINGER, 8)))
    with contextlib.suppress(ConnectionResetError):
        while piece := client.recv(1 << 16):
            got += len(piece)
    rig.expect(got == BYTES, f"the script wrote {BYTES} bytes after its run and exited with 0, and {got} arrived")
