"""No daemon or command of a release of level 1 is harmed while it is at work, and none can harm a volume once that has been raised.

`scripts/test-releases.sh` runs this with the last of those as OUTDATED_TARN.
"""
import json
import os
import subprocess
import threading
import time

from held_logs import sync
from sleepers import await_sleep
from upgrade import change, fill

TIMEOUT = 600


def run(rig):
    last, this = os.environ["OUTDATED_TARN"], rig.binary

    def tarn(binary, *argv, **more):
        rig.binary = binary
        return rig.tarn(*argv, prefix=rig.host("operator"), **more)

    def mount(binary, name, *flags, **more):
        rig.binary = binary
        return rig.mount(name, *flags, **more)

    def create(name):
        rig.url = f"s3://b/{name}"
        tarn(last, "create", rig.url, "--keep", "off", check=True)

    def check(when, url=None, expected=None):
        point = mount(this, "check", "--cache-size", "0", url=url)
        found = {path.name: path.read_bytes() for path in point.iterdir()}
        wanted = expected or files
        wrong = [name for name in found | wanted if found.get(name) != wanted.get(name)]
        rig.expect(not wrong, f"{url or rig.url}, {when}: {wrong} are wrong")
        rig.umount("check").check_returncode()
        rig.expect(tarn(this, "fsck", url or rig.url, "--data").returncode == 0, f"{url or rig.url}, {when}: it is not sound")

    def check_shut_out(point):
        saved = subprocess.run(["dd", "if=/dev/zero", "count=1", "conv=fsync", f"of={point}/rewritten"], capture_output=True, check=False)
        read = subprocess.run(["cat", point / "log"], capture_output=True, check=False)
        rig.expect(saved.returncode and read.returncode, f"{point.name} still serves a raised volume")
        rig.expect("it is at level 2" in rig.log(point.name), f"{point.name} does not say why it has stopped")

    rig.start(latency="2")

    create("at-work")
    files = fill(a := mount(last, "a", "--restart"), b := mount(last, "b"))
    with open(a / "log", "ab", buffering=0) as file:
        done = tarn(this, "upgrade", a)
        rig.expect(done.returncode and "unmount the volume everywhere" in done.stderr, f"an upgrade was not clearly refused: {done.stderr}")
        file.write(b"more")
        files["log"] += b"more"
    change(b, files)
    tarn(this, "snapshot", rig.url, "beside", check=True)
    tarn(this, "fork", rig.url, "s3://b/fork", check=True)
    forked = dict(files)
    rig.expect(json.loads(tarn(this, "level", "s3://b/fork", "--json").stdout)["level"] == 2, "a new fork is not at level 2")
    (a / "large").unlink(), files.pop("large")
    rig.umount("b").check_returncode(), rig.umount("a").check_returncode()
    # Its cleanup cannot read the heads of the fork and the snapshot, and must not take them for gone.
    for command in ["gc"], ["history", "--purge", "--yes"], ["destroy", "--yes"], ["snapshot", "beside", "--delete"], ["destroy", "--yes"], ["gc"]:
        tarn(last, command[0], rig.url, *command[1:])
        check(f"after its parent's {command}", "s3://b/fork", forked)

    create("stalled")
    files = fill(a := mount(last, "stalled-a"), b := mount(last, "stalled-b"))
    rig.pause(a.name), rig.pause(b.name)
    change(new := mount(this, "new"), files)
    rig.resume(a.name), rig.resume(b.name)
    check_shut_out(a), check_shut_out(b)
    change(new, files)
    rig.umount("new").check_returncode()
    check("after stalled daemons had woken")
    done = tarn(last, "upgrade", new := mount(this, "new"))
    rig.expect(done.returncode and "it is at level 2" in done.stderr, f"that release was not kept from a mount: {done.stderr}")
    rig.umount("new").check_returncode()
    for command in ["gc"], ["history", "--purge", "--yes"], ["rollback", "--to", "now"], ["fork", "s3://b/never"], ["quota", "--inodes", "9"], ["destroy", "--yes"]:
        done = tarn(last, command[0], rig.url, *command[1:])
        rig.expect(done.returncode and "it is at level 2" in done.stderr, f"its {command} was not clearly refused: {done.stderr}")
    check("after its commands")

    create("dormant")
    files = fill(a := mount(last, "dormant"), a)
    await_sleep(rig, a)
    change(mount(this, "new"), files)
    rig.umount("new").check_returncode()
    check_shut_out(a)
    check("after a dormant daemon had woken")

    create("collected")
    files = fill(a := mount(last, "a"), a)
    (a / "large").unlink(), files.pop("large")
    sync(a)
    rig.kill("a")
    is_deleting, may_delete = threading.Event(), threading.Event()

    def hold_deletes(method, path, headers, forward):
        if method == "DELETE" or "delete" in path:
            is_deleting.set()
            may_delete.wait()
        return forward()

    cleanup = subprocess.Popen([*rig.host("a"), last, "gc", rig.url], env=rig.env | rig.proxy(hold_deletes))
    assert is_deleting.wait(90)
    rig.pids["cleanup"] = cleanup.pid
    rig.pause("cleanup")
    change(mount(this, "new"), files)
    rig.umount("new").check_returncode()
    may_delete.set(), rig.resume("cleanup")
    time.sleep(10)
    cleanup.kill()
    check("after its stalled cleanup had woken")

    # It mounts between this build's look at the paused volume and the swap that would raise it.
    create("raced")
    is_swapping, may_swap = threading.Event(), threading.Event()

    def hold_swap(method, path, headers, forward):
        if method == "PUT" and path.endswith("/head"):
            is_swapping.set()
            may_swap.wait()
        return forward()

    (rig.home / "late").mkdir()
    late = subprocess.Popen([*rig.host("late"), this, "mount", rig.url, rig.home / "late", "--cache-size", "0"],
                            env=rig.env | rig.proxy(hold_swap), stderr=subprocess.PIPE, text=True)
    assert is_swapping.wait(30)
    a = mount(last, "a")
    rig.pause("a")
    may_swap.set()
    rig.expect("another release" in late.communicate(timeout=60)[1], "a mount that had lost the race was not refused")
    rig.resume("a")
    (a / "file").write_text("saved")
