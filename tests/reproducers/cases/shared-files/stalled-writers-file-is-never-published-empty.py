"""Another mount's rename over a file, grant over overwritten bytes and fsync wait for a stalled mount's writes, even if that is the steward's. If it lapses they fail, until an fsync has said so.

Its saved files do not wait, and nor do a link, a rename to a free name, or a grant on a new file.
"""
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor


def sync(path):
    with open(path, "rb") as file:
        os.fsync(file.fileno())


CALLS = {"rename": lambda path: path.rename(f"{path}.new"), "chmod": lambda path: path.chmod(0o666), "fsync": sync}


def stall(rig, scene, lapses):
    rig.url = f"s3://b/{scene}"
    rig.tarn("create", rig.url, check=True)
    mounts = [rig.mount(f"{scene}-{number}") for number in range(3)]
    number = 0 if scene == "steward" else 1
    writer, other = mounts[number], mounts[2]
    for name in CALLS:
        (writer / name).mkdir()
    for path in "rename/file.new", "fsync/file.new", "chmod/file":
        (writer / path).write_text("old"), (writer / path).chmod(0o600)
    for path in *(f"{name}/file" for name in CALLS), "harmless":
        os.write(os.open(writer / path, os.O_WRONLY | os.O_CREAT, 0o600), b"new")
    (writer / "saved").write_text("saved")
    rig.pause(f"{scene}-{number}")
    with ThreadPoolExecutor() as pool:
        calls = {name: pool.submit(call, other / name / "file") for name, call in CALLS.items()}
        (other / "saved").rename(other / "moved")
        (other / "harmless").rename(other / "aside"), os.link(other / "aside", other / "linked"), (other / "aside").chmod(0o666)
        time.sleep(1)
        rig.expect(not any(call.done() for call in calls.values()), f"{scene}: a call did not wait, or a saved file's did")
        if not lapses:
            rig.resume(f"{scene}-{number}")
    for name, call in calls.items():
        error, found = call.exception(), {path.read_text() for path in (other / name).iterdir() if name != "fsync" or path.name == "file"}
        rig.expect(error and error.errno == errno.EIO if lapses else not error and found == {"new"}, f"{scene}: {name} gave {error} and left {found}")
    CALLS["rename"](other / "fsync/file")


def run(rig):
    rig.start(latency="5")
    stall(rig, "steward", lapses=False), stall(rig, "lapse", lapses=True)
