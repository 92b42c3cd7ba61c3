"""On Azurite, a mount crashes, and the next one crashes just after it has sealed the first's lane. A third mounts, and has what was saved.

CONTROL=1 has a proxy mend Azurite's malformed reply for the first byte of an empty blob.
"""
import os
import signal
import subprocess
import threading

from azurite import start_azurite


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
