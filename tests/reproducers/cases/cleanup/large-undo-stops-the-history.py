"""A rollback's undo is larger than the history's limit. The volume must still keep later points."""
import json
import os


def run(rig):
    def session(change):
        change(rig.mount("a"))
        rig.umount("a").check_returncode()
        return json.loads(rig.tarn("history", rig.url, "--json", check=True).stdout)["points"][-1]["time"]

    rig.start(latency="1-3")
    rig.tarn("history", rig.url, "--limit", "10MB", check=True)
    rig.tarn("snapshot", rig.url, "clean", check=True)
    session(lambda a: (a / "junk").write_bytes(os.urandom(5_000_000 if os.environ.get("CONTROL") else 15_000_000)))
    rig.tarn("rollback", rig.url, "--to", "clean", check=True)
    rig.tarn("gc", rig.url, check=True)
    point = session(lambda a: (a / "work").write_bytes(b"work"))
    session(lambda a: (a / "work").unlink())
    rig.tarn("gc", rig.url, check=True)
    said = rig.tarn("export", f"{rig.url}@{point}", rig.home / "out")
    names = os.listdir(rig.home / "out")
    rig.expect(names == ["work"], f"a point with one tiny file is gone within seconds: its time gives {names}, with status {said.returncode}")
