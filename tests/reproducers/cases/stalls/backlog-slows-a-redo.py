"""While checkpoints are behind, a commit waits for room in the lanes. A mount that is back from a cut runs its voided commits again with no such waits."""
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from backlogs import MIB, lane_bytes

TIMEOUT, FILES, SIZE = 200, 16, 128 << 10


def run(rig):
    rig.start(latency="0")
    is_armed, has_begun, has_backlog, is_over, first = *(threading.Event() for _ in range(4)), {}

    def hold_checkpoints(method, path, headers, forward):
        """The mount needs one checkpoint in order to resume. The backlog grows during that one, and the next never ends."""
        if method == "PUT" and "/repack/" in path and is_armed.is_set():
            has_begun.set()
            (has_backlog if first.setdefault("path", path) == path else is_over).wait()
        return forward()

    steward = rig.mount("steward", env=rig.proxy(hold_checkpoints))
    a, content = rig.mount("a", "--async-close"), os.urandom(SIZE)
    (a / "own").mkdir()
    # A program that was started later would wait too, as it closed its copies of the files.
    cutter = subprocess.Popen([*rig.host("a"), "sh", "-c", 'read rules; nft "$rules"; echo; read rules; nft "$rules"'],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    files = [os.open(a / "own" / str(index), os.O_WRONLY | os.O_CREAT) for index in range(FILES)]
    rig.tarn("gc", rig.url, check=True)
    # This brings the leases that the commits will need, and gives the checkpoint something to pack.
    for file in files:
        os.pwrite(file, b"-", 0)
        os.fsync(file)
    for file in files:
        os.write(file, content)
    cutter.stdin.write(b"table ip cut { chain i { type filter hook input priority 0; iifname eth0 drop; }; "
                       b"chain o { type filter hook output priority 0; oifname eth0 drop; }; }\n")
    cutter.stdout.readline()
    closes = ThreadPoolExecutor(FILES).map(os.close, files)
    is_armed.set()
    os.stat(steward / "own" / "0")
    assert has_begun.wait(20), "no checkpoint began"
    for index in range(88):
        (steward / f"backlog{index}").write_bytes(os.urandom(768 << 10))
    assert lane_bytes(rig) >= 64 * MIB, "the lanes did not fill"
    cutter.communicate(b"flush ruleset\n")
    time.sleep(3)
    has_backlog.set()
    start = time.monotonic()
    try:
        list(closes)
        rig.expect(all((a / "own" / str(index)).read_bytes() == content for index in range(FILES)), "a file lacks its bytes")
        assert "resuming after" in rig.log("a"), "the mount was not suspended"
    except OSError as error:
        rig.expect(False, f"a close or a read failed: {error}")
    rig.expect(time.monotonic() - start < 20, f"the mount took {time.monotonic() - start:.0f} s to come back")
    is_over.set()
