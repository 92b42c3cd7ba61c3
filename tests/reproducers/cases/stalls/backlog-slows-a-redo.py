"""While checkpoints are behind, a commit waits for up to 10 s. A mount that is back from a stall makes its lost commits again without such waits, since all its calls wait for them."""
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

TIMEOUT, FILES, SIZE = 200, 6, 128 << 10


def run(rig):
    rig.start(latency="0")
    is_armed, has_begun, has_backlog, is_over, first = *(threading.Event() for _ in range(4)), {}

    def hold_checkpoints(method, path, headers, forward):
        """The mount needs one checkpoint in order to resume. The backlog grows during that one, and the next never ends."""
        if method == "PUT" and "/repack/" in path and is_armed.is_set():
            has_begun.set()
            (has_backlog if first.setdefault("path", path) == path else is_over).wait()
        return forward()

    def write_and_close(files):
        for file in files:
            os.write(file, content)
            os.close(file)

    def commit_while_cut_off():
        """Closes wait once the mount has noticed the cut, which takes under a second. A busy machine can miss that."""
        # A program that was started later would wait too, as it closed its copies of the files.
        healer = subprocess.Popen([*rig.host("a"), "sh", "-c", "read go && nft flush ruleset"], stdin=subprocess.PIPE)
        files = [os.open(a / "own" / str(index), os.O_WRONLY | os.O_CREAT) for index in range(FILES)]
        rig.tarn("gc", rig.url, check=True)
        # This brings the leases that the commits will need, and gives the checkpoint something to pack.
        for file in files:
            os.pwrite(file, b"-", 0)
            os.fsync(file)
        rig.cut("a")
        closes = ThreadPoolExecutor().submit(write_and_close, files)
        is_in_time = bool(wait([closes], 1).done)
        healer.communicate(b"" if is_in_time else b"\n")
        closes.result()
        return is_in_time

    steward = rig.mount("steward", env=rig.proxy(hold_checkpoints))
    a, content = rig.mount("a", "--async-close"), os.urandom(SIZE)
    (a / "own").mkdir()
    assert any(commit_while_cut_off() for _ in range(5)), "the mount always noticed the cut before the closes"
    is_armed.set()
    os.stat(steward / "own" / "0")
    assert has_begun.wait(20), "no checkpoint began"
    for index in range(32):
        (steward / f"backlog{index}").write_bytes(os.urandom(2 << 20))
    rig.heal("a")
    time.sleep(3)
    has_backlog.set()
    start = time.monotonic()
    try:
        rig.expect(all((a / "own" / str(index)).read_bytes() == content for index in range(FILES)), "a file lacks its bytes")
        assert "made again all" in rig.log("a"), "nothing was made again"
    except OSError as error:
        rig.expect(False, f"a read failed: {error}")
    rig.expect(time.monotonic() - start < 20, f"the mount took {time.monotonic() - start:.0f} s to come back")
    is_over.set()
