"""Under a daemon that may not trace its callers, a write of 8 MiB through io_uring returns a short count, even without `O_SYNC`.

Cause: its descriptor may be a direct one, whose close is never sent, so it is saved as a synchronous write is.
Fix: none that neither tears the call nor leaves that close unsaved (journal/bugs/large-synchronous-write-is-short.md).
"""
import subprocess

from direct_descriptors import SOURCE


def run(rig):
    rig.start(latency="5")
    path = rig.mount("a", prefix=rig.without_tracing()) / "file"
    path.touch()
    subprocess.run([rig.compile(SOURCE), path, "ordinary"], check=False)
    rig.expect(path.stat().st_size == 8 << 20, f"only {path.stat().st_size} bytes were written")
