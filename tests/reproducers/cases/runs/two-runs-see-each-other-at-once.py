"""While the store is down, runs on two mounts see each other's closes. Their fsyncs, their output and a close outside them all wait."""
import subprocess
import time

from leaks import speaks

# The notes go to another filesystem, which is outside the promise.
ASKER = "echo; read go; echo ping >ping; until grep -qs pong pong; do :; done; touch ../answered; sync ping; touch ../synced"
ANSWERER = "echo; until grep -qs ping ping; do :; done; echo pong >pong; echo answered"
WITNESS = "echo; until grep -qs pong pong; do :; done; echo seen"


def run(rig):
    rig.start()
    runs = []
    for name, script in zip("abc", (ASKER, ANSWERER, WITNESS), strict=True):
        mount = rig.mount(name)
        (mount / name).write_text("takes a write lease")
        runs.append(subprocess.Popen([rig.binary, "run", ".", "--", "sh", "-c", script], cwd=mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
        assert speaks(runs[-1], 30)
    rig.control(down=True)
    runs[0].stdin.write(b"\n")
    outsider = subprocess.Popen(["cp", "/etc/passwd", rig.home / "a"])
    time.sleep(5)
    rig.expect((rig.home / "answered").exists(), "the runs waited for the store to see each other's closes")
    rig.expect(not (rig.home / "synced").exists(), "an fsync in a run did not wait")
    rig.expect(outsider.poll() is None, "a close outside a run did not wait")
    rig.expect(not any(speaks(it, 0) or it.poll() is not None for it in runs), "a run told of a close that the store did not have")
    rig.control(down=False)
    endings = [(it.stdout.read(), it.wait()) for it in runs]
    rig.expect(endings == [(b"", 0), (b"answered\n", 0), (b"seen\n", 0)], f"the runs ended with {endings}")
