"""Once `tarn catch-up` has returned, a watch has the event of every save that had returned on another mount.

That holds for a watch that is only just added, a save in a run, an ordinary user, a saver that has stalled, and a daemon that has been replaced.
"""
import os
import subprocess
import time

from watching import ATTRIB, CREATE, MODIFY, MOVED_TO, Watches

SAVE = "cd $0 && echo new > unsaved && mv unsaved in-a-run && echo > $1 && exec sleep 600"


def run(rig):
    rig.start()
    a, b, _ = rig.mount("a"), rig.mount("b"), rig.mount("c")
    os.chmod(rig.home, 0o755)
    program, watches = os.open(rig.binary, os.O_RDONLY), Watches()

    def save(name):
        (b / "unsaved").write_text("new")
        (b / "unsaved").rename(b / name)

    def expect_event(name, user=0):
        subprocess.run([f"/proc/self/fd/{program}", "catch-up", a], pass_fds=[program], user=user, check=True, timeout=60)
        rig.expect(watches.hears(name, 0), f"no event had come for {name}")
        assert (a / name).read_text().strip() == "new"

    for number in range(5):
        (a / f"source{number}").write_text("old")
    assert watches.add(a, CREATE | MOVED_TO | MODIFY | ATTRIB) > 0
    for number in range(5):
        save(f"source{number}")
        expect_event(f"source{number}")
        time.sleep(2)

    save("for-a-user")
    expect_event("for-a-user", 4242)

    # The run says nothing, so nothing hurries its save to the store.
    os.mkfifo(rig.home / "saved")
    with subprocess.Popen([rig.binary, "run", b, "--", "sh", "-c", SAVE, b, rig.home / "saved"], env=rig.env) as running:
        (rig.home / "saved").read_text()
        expect_event("in-a-run")
        running.terminate()

    save("before-a-stall")
    rig.pause("b")
    expect_event("before-a-stall")
    rig.resume("b")

    rig.tarn("upgrade", a, check=True)
    save("after-an-upgrade")
    expect_event("after-an-upgrade")

    refused = rig.tarn("catch-up", rig.mount("reader", "--read-only"))
    rig.expect(refused.returncode and "read-only" in refused.stderr, f"a read-only mount gave {refused}")
    refused = rig.tarn("catch-up", rig.home)
    rig.expect(refused.returncode and "not inside" in refused.stderr, f"a local directory gave {refused}")
