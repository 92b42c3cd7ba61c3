"""An heir does not lapse because a suspension has voided a change whose call was still waiting when its daemon was killed."""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart", "--rejoin")
    (a / "d").mkdir()
    (a / "d/saved").write_text("saved")
    time.sleep(2)
    (a / "d/caught").mkdir(), (a / "d/caught").rmdir()
    os.fsync(os.open(a / "d", os.O_RDONLY))
    rig.cut("a")
    with ThreadPoolExecutor() as pool:
        caught = pool.submit(os.mkdir, a / "d/caught")
        time.sleep(0.3)
        assert not caught.done(), "the cut did not catch the call"
        if not os.environ.get("CONTROL"):
            os.kill(rig.pids["a"], signal.SIGKILL)
        os.listdir(b / "d")
        rig.heal("a")
    time.sleep(5)
    try:
        (a / "later").write_text("later")
    except OSError as error:
        rig.expect(False, f"a write 5 s after the cut gave {error.strerror}, and the caught call had given {caught.exception()!r}")
