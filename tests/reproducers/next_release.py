"""This build shares a volume with one that speaks one more level, whichever is the steward, until that level is raised.

`scripts/test-releases.sh` makes that build, and runs this.
"""
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

TIMEOUT = 300


def run(rig):
    def tarn(binary, *argv):
        rig.binary = binary
        return rig.tarn(*argv, prefix=rig.host("operator"))

    def mount(binary, name):
        rig.binary = binary
        return rig.mount(name)

    def level():
        return json.loads(tarn(following, "level", rig.url, "--json").stdout)["level"]

    def share(here, there, when):
        for writer, reader in (here, there), (there, here):
            for size in 100, 3 << 20:
                content = os.urandom(size)
                (writer / "new").write_bytes(content)
                (writer / "new").rename(writer / "file")
                rig.expect((reader / "file").read_bytes() == content, f"{when}: {reader.name} reads the wrong bytes")
            with open(writer / "log", "a") as file:
                file.write(when)
            log.append(when)
            rig.expect((reader / "log").read_text() == "".join(log), f"{when}: the log is wrong")

    def check_steward(point):
        for binary in today, following:
            status = json.loads(tarn(binary, "status", point, "--json").stdout)
            rig.expect(status["this_mount"]["is_steward"], f"{point.name} is not the steward")
            status = json.loads(tarn(binary, "status", rig.url, "--json").stdout)
            rig.expect(status["steward_answered"] and status["level"] == first, f"the status is wrong: {status}")

    today, following, log = rig.binary, os.environ["NEXT_TARN"], []
    rig.start(latency="2")
    first, top = level(), json.loads(tarn(following, "level", rig.url, "--json").stdout)["can_rise_to"]
    rig.expect(f"protocol levels {first} to {top}, format 9" in tarn(following, "--version").stdout, "its version lacks its levels")

    old, new = mount(today, "old"), mount(following, "new")
    share(old, new, "under today's steward")
    check_steward(old)
    with open(old / "open", "wb", buffering=0) as file:
        for binary in following, today:
            file.write(b".")
            rig.expect(not (refusal := tarn(binary, "upgrade", old).stderr), f"a daemon was not replaced: {refusal}")
            share(old, new, "after an upgrade")
    rig.expect((new / "open").read_bytes() == b"..", "an upgrade lost a write")
    rig.umount("old")
    share(mount(today, "old"), new, "after a handover to the next release")
    check_steward(new)
    rig.kill("new")
    share(old, old, "alone")
    share(old, mount(following, "new"), "after the next release crashed")
    check_steward(old)

    refused = tarn(following, "level", rig.url, "--raise", top)
    rig.expect("do not speak that level" in refused.stderr and level() == first, f"it rose past the steward: {refused.stderr}")
    rig.expect("speaks only" in tarn(today, "level", rig.url, "--raise", top).stderr, "a build raised it beyond its own reach")

    rig.umount("old")
    share(mount(today, "old"), new, "before a stall")
    with ThreadPoolExecutor() as pool:
        rig.pause("old")
        share(new, new, "during a stall")
        raising = pool.submit(tarn, following, "level", rig.url, "--raise", top)
        time.sleep(10)
        rig.resume("old")
        rig.expect(raising.result().returncode and level() == first, "it rose past a suspended mount")
    share(old, new, "after a stall")

    other = mount(following, "other")
    rig.expect("the next release says 7" in rig.log("new"), "the new message was never sent")
    rig.kill("old")
    share(other, new, "with only the next release left")
    rig.expect(level() == first, "it rose by itself")
    raised = tarn(following, "level", rig.url, "--raise", top)
    rig.expect(raised.returncode == 0 and level() == top, f"it did not rise: {raised.stderr}")

    tarn(following, "fork", rig.url, "s3://b/fork")
    for url in rig.url, "s3://b/fork":
        for name, *rest in ["mount", old], ["gc"], ["status"], ["fsck"], ["fork", "s3://b/never"], ["destroy", "--yes"]:
            done = tarn(today, name, url, *rest)
            rig.expect(done.returncode and f"it is at level {top}" in done.stderr, f"tarn {name} was not clearly refused: {done.stderr}")
    share(other, new, "at the next level")
    list(map(rig.umount, ["other", "new"]))
    rig.expect(tarn(following, "fsck", rig.url, "--data").returncode == 0, "the volume is not sound")

    rig.url = "s3://b/paused"
    tarn(following, "create", rig.url)
    rig.expect(tarn(today, "gc", rig.url).returncode == 0, "today's build cannot use a volume that the next has created")
    tarn(following, "level", rig.url, "--raise", top)
    status = json.loads(tarn(following, "status", rig.url, "--json").stdout)
    rig.expect((status["level"], status["steward"]) == (top, None), f"a paused volume was left as {status}")
