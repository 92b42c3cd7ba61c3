"""No mount of an earlier release is deposed by this build, and whatever only reads its volume leaves that as it was. Run it as upgrade.py is."""
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from upgrade import has_levels

TIMEOUT = 300
READER = {"AWS_ACCESS_KEY_ID": "reader"}


def run(rig):
    def later(*argv, host="later", env=None):
        rig.binary = binaries[1]
        return rig.tarn(*argv, prefix=rig.host(host), env=env)

    def mount_earlier(name, *flags):
        rig.binary = binaries[0]
        return rig.mount(name, *flags)

    def check_refusal(when, *flags, host="later", env=None):
        done = later("mount", rig.url, rig.home / "refused", "--cache-size", "0", *flags, host=host, env=env)
        rig.expect(done.returncode and "another release of Tarn has it mounted" in done.stderr, f"{when}: {done.stderr}")

    def check_unharmed(mount, when):
        (mount / "file").write_text(when)
        rig.binary = binaries[0]
        rig.expect(json.loads(rig.tarn("status", mount, "--json", check=True).stdout)["this_mount"]["lapse"] is None, f"{when}: it lapsed")

    binaries, port = (os.environ["EARLIER_TARN"], rig.binary), ("--listen", "0.0.0.0:7000")
    (rig.home / "refused").mkdir()
    rig.binary = binaries[0]
    rig.start(latency="2")
    a, b = mount_earlier("a", *port), mount_earlier("b")

    status = later("status", rig.url).stdout
    rig.expect("of another release" in status and "NOT ANSWERING" not in status, f"the status is wrong: {status}")
    check_refusal("at work")
    check_refusal("read-only", "--read-only", env=READER)
    for command in ["gc"], ["level", "--raise", "2"], ["quota", "--inodes", "9"]:
        rig.expect("another release" in later(command[0], rig.url, *command[1:]).stderr, f"tarn {command[0]} was not refused")
    level = int(has_levels(binaries[0]))
    for command in [] if level else (["fork", rig.url, "s3://b/fork"], ["snapshot", rig.url, "first"]):
        done = later(*command)
        rig.expect(done.returncode and "Unmount it everywhere" in done.stderr, f"a first {command[0]} was not refused: {done.stderr}")
    check_unharmed(a, "at work")
    rig.tarn("fork", rig.url, "s3://b/earlier-fork", check=True)
    rig.expect(later("fork", rig.url, "s3://b/fork").returncode == 0, "it could not be forked")
    rig.expect((rig.mount("fork", url="s3://b/fork") / "file").read_text() == "at work", "the fork is wrong")
    check_unharmed(b, "forked")

    rig.cut("later", store=False)
    check_refusal("out of reach")
    rig.heal("later")
    check_unharmed(a, "out of reach")

    with ThreadPoolExecutor() as pool:
        list(map(rig.pause, "ab"))
        refusal = pool.submit(check_refusal, "stalled")
        time.sleep(20)
        list(map(rig.resume, "ab"))
        refusal.result()
    check_unharmed(a, "stalled")
    check_unharmed(b, "stalled")

    rig.kill("a")
    check_refusal("on a dead mount's port", *port, host="a")
    check_unharmed(b, "left alone")

    for end in rig.kill, rig.umount:
        end("b")
        for command in ["status"], ["level"], ["fsck"], ["export", rig.home / f"export-{end.__name__}"]:
            done = later(command[0], rig.url, *command[1:])
            rig.expect(done.returncode == 0, f"tarn {command[0]} failed: {done.stderr}")
        if end == rig.kill:
            rig.expect("tarn gc" in later("quota", rig.url).stderr, "a reader went on beside a silent writer")
        else:
            rig.expect(later("quota", rig.url).returncode == 0, "tarn quota failed")
            rig.expect((rig.mount("reader", "--read-only", env=READER) / "file").read_text() == "left alone", "a read-only mount is wrong")
            rig.umount("reader")
        check_unharmed(mount_earlier("b"), "left alone")

    rig.umount("b")
    levels = [json.loads(later("level", rig.url, "--json", *flags).stdout)["level"] for flags in ([], ["--raise", "2"])]
    rig.expect(levels == [level, 2], f"its levels were {levels}")
