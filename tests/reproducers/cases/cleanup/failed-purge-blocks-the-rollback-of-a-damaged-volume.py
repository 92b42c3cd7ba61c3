"""A purge fails, and a run of the index is lost. A rollback to a sound snapshot must still succeed."""
import os

from late_puts import BRIEF_SIGNATURES


def run(rig):
    rig.start(latency="2", store_flags=BRIEF_SIGNATURES)
    (rig.mount("a") / "old").write_bytes(old := os.urandom(100_000))
    rig.umount("a").check_returncode()
    rig.tarn("snapshot", rig.url, "monday", check=True)
    (rig.mount("a") / "work").write_bytes(os.urandom(50_000))
    rig.umount("a").check_returncode()
    runs = set()

    def hook(method, path, headers, forward):
        if method == "PUT" and "/index/" in path:
            runs.add(path)
            if len(runs) > 1:  # The first is of the gc with which a purge begins.
                return 403, [], b"<Error><Code>AccessDenied</Code></Error>"
        return forward()

    if os.environ.get("CONTROL"):
        rig.tarn("gc", rig.url, check=True)
    else:
        assert rig.tarn("history", rig.url, "--purge", "--yes", env=rig.proxy(hook)).returncode
    max((rig.home / "store/b.d/v.d/index.d").rglob("*.o"), key=os.path.getmtime).unlink()

    back = rig.tarn("rollback", rig.url, "--to", "monday")
    if back.returncode:  # Its hint says to do this.
        print(rig.tarn("history", rig.url, "--purge", "--yes").returncode)
        back = rig.tarn("rollback", rig.url, "--to", "monday")
    if rig.expect(back.returncode == 0, f"the rollback is refused, even after another purge: {back.stderr.strip().splitlines()[-2:]}"):
        rig.expect((rig.mount("b") / "old").read_bytes() == old, "the file has other bytes")
        rig.expect(("withdrawn" in back.stdout + back.stderr) != bool(os.environ.get("CONTROL")), "the rollback misreports the purge")
        rig.umount("b").check_returncode()
        rig.tarn("gc", rig.url, check=True)
        rig.expect("before a rollback" in rig.tarn("history", rig.url, check=True).stdout, "the purge has taken the undo")
        again = rig.tarn("history", rig.url, "--purge", "--yes")
        rig.expect(again.returncode == 0, f"a new purge fails: {again.stderr.strip()}")
