"""A rebuildable directory's mark counts only for the owner that it was made for. After a chown, `tarn status` does not call the directory rebuildable."""
import json
import os


def run(rig):
    def check(when, in_force, inert):
        status = json.loads(rig.tarn("status", mount, "--json", check=True).stdout)
        found = status["rebuildable"], status.get("inert_marks", [])
        rig.expect(found == (in_force, inert), f"{when}, the marks in force and the others are {found}")

    rig.start(latency="1")
    mount = rig.mount("a")
    rig.tarn("rebuildable", mount / "given", mount / "kept", mount / "removed", check=True)
    (mount / "removed").rmdir()
    os.chown(mount / "given", 1000, 1000)
    check("after the chown", ["kept", "removed"], ["given"])
    rig.tarn("rebuildable", mount / "given", check=True)
    check("once it is marked again", ["given", "kept", "removed"], [])
