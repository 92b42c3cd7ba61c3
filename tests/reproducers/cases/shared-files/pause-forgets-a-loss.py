"""A machine vanishes with a file's writes unsaved, and the workspace is then paused. `tarn status` names the file, and neither the next mount nor a fork puts it in place of a saved one."""
import contextlib
import json
import subprocess
import time

WRITER = "import os, sys; os.write(os.open('deep/er/next', os.O_WRONLY | os.O_CREAT), b'new'); print(flush=True), sys.stdin.read()"


def listed(rig, target):
    return json.loads(rig.tarn("status", target, "--json", check=True).stdout).get("lost_writes")


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "deep/er").mkdir(parents=True), (b / "file").write_text("old")
    assert subprocess.Popen(["python3", "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE).stdout.readline()
    time.sleep(2)
    rig.expect(not listed(rig, b), "a file was listed while its writer was at work")
    rig.cut("a"), rig.pause("a")
    (b / "deep/er/next").stat()
    time.sleep(35)
    rig.umount("b").check_returncode()
    rig.tarn("gc", rig.url, check=True), rig.tarn("fsck", rig.url, check=True), rig.tarn("fork", rig.url, f"{rig.url}-fork", check=True)
    rig.expect(listed(rig, rig.url) == ["deep/er/next"], f"the paused volume's status lists {listed(rig, rig.url)}")
    for mount in rig.mount("later"), rig.mount("fork", url=f"{rig.url}-fork"):
        with contextlib.suppress(OSError):
            (mount / "deep/er/next").rename(mount / "file")
        found = (mount / "file").read_text()
        if rig.expect(found == "old", f"on {mount.name}, the rename replaced a saved file with {found!r}"):
            rig.expect("deep/er/next" in rig.tarn("status", mount, check=True).stdout, f"the status of {mount.name} does not name the file")
            (mount / "deep/er/next").write_text("again")
            rig.expect(listed(rig, mount) == [], f"{mount.name} still lists a file that has been written again")
            (mount / "deep/er/next").rename(mount / "file")
