"""After a run that left input unread on an inherited socket, the caller's own reply on it arrives whole."""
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
