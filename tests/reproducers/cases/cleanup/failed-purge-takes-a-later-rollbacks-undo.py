"""A purge fails, and the volume is later rolled back. After a `tarn gc`, the rollback must still be undoable."""
import json
import os

from late_puts import BRIEF_SIGNATURES


def run(rig):
    rig.start(latency="2", store_flags=BRIEF_SIGNATURES)
    a = rig.mount("a")
    (a / "old").write_bytes(os.urandom(100_000))
    rig.umount("a").check_returncode()
    rig.tarn("snapshot", rig.url, "monday", check=True)
    a, work = rig.mount("a"), os.urandom(50_000)
    (a / "work").write_bytes(work)
    rig.umount("a").check_returncode()

    runs = set()

    def hook(method, path, headers, forward):
        if method == "PUT" and "/index/" in path:
            runs.add(path)
            if len(runs) > 1 and not os.environ.get("CONTROL"):  # The first is of the gc with which a purge begins.
                return 403, [], b"<Error><Code>AccessDenied</Code></Error>"
        return forward()

    print(rig.tarn("history", rig.url, "--purge", "--yes", env=rig.proxy(hook)).returncode)
    said = json.loads(rig.tarn("rollback", rig.url, "--to", "monday", "--json", check=True).stdout)
    print(said, rig.tarn("history", rig.url).stdout)
    rig.tarn("gc", rig.url, check=True)
    undone = rig.tarn("rollback", rig.url, "--to", said["undo"])
    if rig.expect(undone.returncode == 0, f"the rollback cannot be undone: {undone.stderr.strip()}"):
        rig.expect((rig.mount("b") / "work").read_bytes() == work, "the work has other bytes")
