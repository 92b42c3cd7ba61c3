"""A CSI controller stalls while it repeats a CreateVolume that was cut short. Its successor makes the volume, and a pod saves a file there.
When the first wakes, the file stays.

CONTROL=1 has the first controller killed instead of stalled.
"""
import os
import signal
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path


def message(**fields):
    """Protobuf, from fields that are named by their numbers."""
    def number(it):
        return bytes([it & 127 | 128]) + number(it >> 7) if it > 127 else bytes([it])

    def field(tag, it):
        it = it.encode() if isinstance(it, str) else it
        return number(tag << 3) + number(it) if isinstance(it, int) else number(tag << 3 | 2) + number(len(it)) + it

    return b"".join(field(int(name[1:]), it) for name, value in fields.items() for it in (value if isinstance(value, list) else [value]))


KEYS = [message(_1="AWS_ACCESS_KEY_ID", _2="tarn"), message(_1="AWS_SECRET_ACCESS_KEY", _2="tarn-secret")]


def start(rig, name, *argv, env=None):
    """Starts the agent or a driver, in a process group of its own, and waits for its socket."""
    process = subprocess.Popen([rig.binary, *argv, "--socket", name], env=rig.env | (env or {}), start_new_session=True,
                               stderr=open("drivers.log", "a"))  # noqa: SIM115
    while socket.socket(socket.AF_UNIX).connect_ex(name):
        time.sleep(0.05)
    return process


def call(name, method, request):
    """One gRPC call, in bare HTTP/2. It returns whether there was a reply, which a failure lacks."""
    def frame(kind, flags, stream, body):
        return struct.pack(">IBBI", len(body), kind, flags, stream)[1:] + body

    headers = {":method": "POST", ":scheme": "http", ":path": f"/csi.v1.{method}", ":authority": "localhost", "content-type": "application/grpc"}
    headers = "".join(f"\0{len(name):c}{name}{len(value):c}{value}" for name, value in headers.items()).encode()
    with socket.socket(socket.AF_UNIX) as driver:
        driver.connect(name)
        driver.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + frame(1, 4, 1, headers) + frame(0, 1, 1, struct.pack(">BI", 0, len(request)) + request))
        frames = driver.makefile("rb")
        while header := frames.read(9):
            length, kind, flags, stream = struct.unpack(">IBBI", b"\0" + header)
            frames.read(length)
            if stream == 1 and (kind == 0 or flags & 1):
                return kind == 0
    return False


def create(driver):
    capability, source = message(_2=b"", _3=message(_1=5)), message(_2=message(_1="s3://b/v"))
    return call(driver, "Controller/CreateVolume", message(_1="pvc-1", _3=capability, _4=message(_1="prefix", _2="s3://b"), _5=KEYS, _6=source))


def commands_of(driver):
    """The verbs that the driver is running."""
    verbs = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if os.getpgid(int(process.name)) == driver.pid:
                verbs += (process / "cmdline").read_text().split("\0")[1:2]
        except OSError:
            pass
    return verbs


def run(rig):
    rig.start(latency="2")
    os.chdir(rig.home)

    def kill_after_claim(method, path, headers, forward):
        reply = forward()
        return os.killpg(killed.pid, signal.SIGKILL) if (method, path) == ("PUT", "/b/pvc-1/head") else reply

    killed = start(rig, "killed", "csi", env=rig.proxy(kill_after_claim))
    assert not create("killed")

    has_stalled = threading.Event()

    def stall_at_destroy(method, path, headers, forward):
        if "destroy" in commands_of(stalled) and not has_stalled.is_set():
            os.killpg(stalled.pid, signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGSTOP)
            return has_stalled.set()
        return forward()

    stalled = start(rig, "stalled", "csi", env=rig.proxy(stall_at_destroy))
    repeat = threading.Thread(target=create, args=["stalled"])
    repeat.start()
    while repeat.is_alive() and not has_stalled.wait(0.05):
        pass

    start(rig, "successor", "csi")
    assert create("successor")
    with open(rig.mount("pod", url="s3://b/pvc-1") / "file", "wb", buffering=0) as file:
        file.write(b"saved")
        os.fsync(file.fileno())
    assert not rig.umount("pod").returncode

    os.killpg(stalled.pid, signal.SIGCONT)
    repeat.join()
    names = os.listdir(rig.mount("later", url="s3://b/pvc-1"))
    rig.expect(names == ["file"], f"the next pod finds {names}, and not the file that the first had fsynced")
