"""On Azurite, a mount crashes, and the next one crashes just after it has sealed the first's lane. The volume can never be mounted again.

Kind: hang-or-lapse
Promise: README.md: once `fsync` or `close` has succeeded, the file survives the crash of any or all machines. Tarn "has run against" Azurite.
Cause: an ETag of Azure's is no digest, so `CloudBackend::confirm_emptiness` in crates/s3/src/backend.rs asks for each seal's first byte, and takes only 416
for proof. Azurite 3.37 answers 206, with `Content-Range: bytes 0--1/0`, which is retried for ever. So no test on Azurite can have read a seal.
Azure itself answers 416. Traced in the mount's log.
Fix: ask for two bytes, to which Azurite too answers 416.
It needs `azurite-blob`. CONTROL=1 has a proxy turn that answer into 416.
"""
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

from rig import BRIDGE


def start_azurite(rig):
    """Starts the emulator, with the container `box`, and points the rig's commands at it."""
    script = Path(sys.modules["rig"].__file__).parents[2] / "scripts/azurite.sh"
    azurite = subprocess.Popen([script, BRIDGE, "0", "box"], stdout=subprocess.PIPE, text=True, env=rig.env)
    endpoint = azurite.stdout.readline().split()[-1]
    rig.env |= {"AZURE_STORAGE_ACCOUNT": "tarn", "AZURE_STORAGE_KEY": "dGFybi1zZWNyZXQ=", "AZURE_STORAGE_ENDPOINT": endpoint, "AZURE_ALLOW_HTTP": "true"}
    return endpoint


def run(rig):
    emulator = start_azurite(rig).removesuffix("/tarn")

    def through(hook):
        return {"AZURE_STORAGE_ENDPOINT": rig.proxy(hook, emulator)["AWS_ENDPOINT_URL"] + "/tarn"}

    def mend(method, path, headers, forward):
        reply = forward()
        return (416, [], b"<Error><Code>InvalidRange</Code></Error>") if any(value == "bytes 0--1/0" for _, value in reply[1]) else reply

    has_sealed = threading.Event()

    def cut_after_seal(method, path, headers, forward):
        reply = None if has_sealed.is_set() else forward()
        if method == "PUT" and "/log/" in path and headers["Content-Length"] == "0":
            return has_sealed.set()
        return reply

    rig.url = "az://box/v"
    rig.tarn("create", rig.url, check=True)
    (rig.mount("first") / "file").write_text("saved")
    rig.kill("first")

    (rig.home / "second").mkdir()
    second = subprocess.Popen([*rig.host("second"), rig.binary, "mount", rig.url, rig.home / "second", "--foreground", "--cache-dir", rig.home / "cache"],
                              env=rig.env | through(cut_after_seal), start_new_session=True, stderr=subprocess.DEVNULL)
    assert has_sealed.wait(60)
    os.killpg(second.pid, signal.SIGKILL)

    try:
        third = rig.mount("third", env=through(mend) if os.environ.get("CONTROL") else {}, prefix=("env", "timeout", "50"))
        assert (third / "file").read_text() == "saved"
    except RuntimeError:
        reason = rig.log("third").rpartition("reason=")[2].partition("\n")[0]
        rig.expect(False, f"a third mount does not start within 50 s: {reason}")
