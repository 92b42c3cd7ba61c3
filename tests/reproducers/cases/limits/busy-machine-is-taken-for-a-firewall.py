"""A mount starts although it, or its steward, is so short of processor time that their handshake takes seconds.

The newcomer reaches the steward through a relay, which holds back each answer to a greeting. Meanwhile the steward goes on
renewing the head, and the newcomer either runs, or gets a moment in every second.
"""
import contextlib
import os
import signal
import socket
import subprocess
import threading
import time

from rig import BRIDGE

HANDSHAKE_SECONDS = 3


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def forward(source, sink, before_first=lambda: None):
    with contextlib.suppress(OSError):
        data = source.recv(1 << 16)
        if data:
            before_first()
        while data:
            sink.sendall(data)
            data = source.recv(1 << 16)
        sink.shutdown(socket.SHUT_WR)


def relay(listener, steward, hold):
    while True:
        near, far = listener.accept()[0], socket.create_connection(steward)
        in_background(forward, near, far)
        in_background(forward, far, near, hold)


def keep_busy(path):
    while True:
        path.write_text("")
        time.sleep(0.2)


def run(rig):
    rig.start(latency="5")
    listener, starved = socket.create_server((BRIDGE, 0)), []
    steward = rig.mount("steward", "--listen", "0.0.0.0:7400", "--advertise", f"{BRIDGE}:{listener.getsockname()[1]}")
    in_background(keep_busy, steward / "sign of life")

    def hold():
        for _ in range(HANDSHAKE_SECONDS):
            for process in starved:
                process.send_signal(signal.SIGSTOP)
            time.sleep(0.95)
            for process in starved:
                process.send_signal(signal.SIGCONT)
            time.sleep(0.05)

    in_background(relay, listener, ("10.200.0.2", 7400), hold)
    for who in "steward", "newcomer":
        point, pid_file = rig.home / f"beside-starved-{who}", rig.home / f"{who}.started"
        point.mkdir()
        rig.note_fault()
        command = [rig.binary, "mount", rig.url, point, "--foreground", "--cache-size", "0", "--pid-file", pid_file]
        with open(f"{point}.log", "w") as log:
            daemon = subprocess.Popen(command, env=rig.env, stderr=log)
        if who == "newcomer":
            starved.append(daemon)
        while daemon.poll() is None and not (pid_file.exists() and pid_file.read_text()):
            time.sleep(0.05)
        starved.clear()
        daemon.send_signal(signal.SIGCONT)
        if rig.expect(daemon.poll() is None, f"with a starved {who}: {rig.log(point.name).partition('Error: ')[2].strip()}"):
            rig.expect("sign of life" in os.listdir(point), "the new mount lacks the steward's file")
