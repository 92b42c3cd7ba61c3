"""A mount with --restart starts without a word under `ulimit -f` of 100 MB. A program rewrites a mapped file of 28 MB a few times, syncs it and closes it.
When the idle daemon is later killed, no heir starts: calls fail with ECONNABORTED, and the log says "the last daemon's state was not kept whole".

Kind: broken-promise
Needs: one ordinary fault
Promise: 159, and docs/semantics.md: "When a daemon with `--restart` is killed, another takes its place, with every change that had returned".
Cause: since 47435c51 the log in crates/estate/src/log.rs shrinks to fit the limit, but is still compacted only once it has doubled. An entry that does not fit makes it useless for good, however much of it is garbage.
Fix: compact before giving up on an entry, bound the recorded twins by the log's room, and write the estate afresh once it would fit again.
Seen: 3 of 3 runs; the control, with no limit, held in 1 of 1.
"""
import mmap
import os
import signal
import time

SIZE = 28 << 20


def run(rig):
    rig.start(latency="2")
    a = rig.mount("a", "--restart", prefix=[] if os.environ.get("CONTROL") else ["prlimit", f"--fsize={100 << 20}"])
    (a / "file").write_bytes(b"o" * SIZE)
    with open(a / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        for value in b"123":
            pages[::4096] = bytes([value]) * (SIZE // 4096)
            pages.flush()
    time.sleep(1)
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    try:
        (a / "next").write_text("text")
    except OSError as error:
        rig.expect(False, f"after the kill, a save gave `{error.strerror}`: {rig.log('a').splitlines()[-1]}")
