"""A record that a mount with read-only keys has shown while it had no steward keeps its offset, and the earlier write before it is saved too.

That holds whether the steward is cut off from the store or killed, and whether that mount is there beforehand, or afterwards, or neither.
"""
import subprocess
import sys
import time

START, EARLIER, RECORD = b"start\n", b"earlier", b"record\n"
JOB = f"""
import os, sys
file = os.open(sys.argv[1], os.O_WRONLY)
os.pwrite(file, {EARLIER}, {len(START)}), print(flush=True), sys.stdin.read(), os.close(file)
"""


def poll(rig, scene, kills_steward=False, comes_late=False, stays=False):
    url = f"s3://b/{scene}"
    rig.tarn("create", url, "--read-only-keys", check=True)

    def mount_poller():
        return rig.mount(f"{scene}-c", "--read-only", url=url, env={"AWS_ACCESS_KEY_ID": "reader"})

    if kills_steward:
        rig.mount(f"{scene}-steward", url=url)
    a, b = (rig.mount(f"{scene}-{name}", url=url) for name in "ab")
    c = None if comes_late else mount_poller()
    (a / "log").write_bytes(START)
    job = subprocess.Popen([sys.executable, "-c", JOB, a / "log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline()
    with open(b / "log", "ab") as log:
        log.write(RECORD)
    time.sleep(1.5)  # The poller would wait for anything that is not stored.
    rig.cut(a.name, peers=False), rig.cut(b.name, peers=False)
    if kills_steward:
        rig.kill(f"{scene}-steward")
    c = c or mount_poller()
    time.sleep(2)  # Its read lease ends.
    shown = [(c / "log").read_bytes()]
    if not stays:
        rig.kill(c.name)
    rig.heal(a.name), rig.heal(b.name)
    if stays:
        (b / "other").write_bytes(b"x")
        assert (c / "other").read_bytes() == b"x"
    job.communicate()
    shown.append((b / "log").read_bytes())
    rig.expect(job.returncode == 0, f"{scene}: the earlier write's close failed")
    rig.expect(shown == [START + EARLIER + RECORD] * 2, f"{scene}: the log was read as {shown}")


def run(rig):
    rig.start(latency="5")
    poll(rig, "gone")
    poll(rig, "unknown", comes_late=True)
    poll(rig, "found", kills_steward=True, stays=True)
    poll(rig, "succeeded", kills_steward=True)
