"""One run that only an old point needs is lost. Cleanup must still keep the history within its limit."""
import json
import os


def run(rig):
    def write():
        (rig.mount("a") / "file").write_bytes(os.urandom(5_000_000))
        rig.umount("a").check_returncode()

    rig.start(latency="1-3")
    rig.tarn("history", rig.url, "--limit", "12MB", check=True)
    (rig.mount("a") / "small").write_bytes(b"small")
    rig.umount("a").check_returncode()
    runs = list((rig.home / "store/b.d/v.d/index.d").rglob("*.o"))
    write()
    rig.tarn("gc", rig.url, check=True)  # From here on only earlier points need those runs.
    if not os.environ.get("CONTROL"):
        max(runs, key=os.path.getmtime).unlink()
    for _ in range(8):
        write()
        said = rig.tarn("gc", rig.url, check=True).stderr.strip().splitlines()[-1]
    stored = json.loads(rig.tarn("list", rig.url, "--sizes", "--json", check=True).stdout)["sizes"]["stored_bytes"]
    rig.expect(stored < 25_000_000, f"a volume of 5 MB, with a history of at most 12 MB, stores {stored} bytes after gc said {said!r}")
