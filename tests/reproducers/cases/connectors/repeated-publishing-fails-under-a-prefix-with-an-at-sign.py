"""NodePublishVolume can be repeated for a class whose prefix is s3://b/alice@example.com.

CONTROL=1 has a hyphen for the @.
"""
import os
import socket
import struct
import subprocess
import time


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


def start_node(rig):
    os.chdir(rig.home)
    start(rig, "agent/socket", "agent", "--cache-dir", rig.home / "cache", "--log-file", rig.home / "daemons.log")
    start(rig, "csi", "csi", "--node", "node", "--agent", "agent/socket")


def last_failure():
    return next(line for line in reversed(open("drivers.log").read().splitlines()) if "NodePublishVolume" in line).partition("NodePublishVolume")[2].strip()


def run(rig):
    rig.start(latency="2")
    start_node(rig)
    prefix = "s3://b/alice-example.com" if os.environ.get("CONTROL") else "s3://b/alice@example.com"
    capability = message(_2=b"", _3=message(_1=5))
    assert call("csi", "Controller/CreateVolume", message(_1="pvc-1", _3=capability, _4=message(_1="prefix", _2=prefix), _5=KEYS))
    request = message(_1=f"{prefix}/pvc-1", _4=str(rig.home / "pod"), _5=capability, _7=KEYS)
    assert call("csi", "Node/NodePublishVolume", request)
    is_published = call("csi", "Node/NodePublishVolume", request)
    rig.expect(is_published, is_published or f"the same call fails the second time: {last_failure()}")
