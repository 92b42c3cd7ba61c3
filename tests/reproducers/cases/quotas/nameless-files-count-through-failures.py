"""A removed file counts against the quota while the mount that holds it is stalled, be that the steward or not, and on a mount that starts later.

It stops counting when that mount lets go of it, or crashes.
"""
import os
import time

SIZE = 4 << 20


def used(mount):
    space = os.statvfs(mount)
    return (space.f_blocks - space.f_bfree) * space.f_frsize


def run(rig):
    def expect(mount, files, when):
        time.sleep(2)
        # Less than the 30 s for which a suspended mount's place is kept.
        deadline = time.monotonic() + 10
        while used(mount) != files * SIZE and time.monotonic() < deadline:
            time.sleep(0.1)
        rig.expect(used(mount) == files * SIZE, f"{when}, {mount.name} counts {used(mount) / SIZE} files and not {files}")

    rig.start("--quota", "20MiB", latency="5")
    a, c, b = rig.mount("a"), rig.mount("c"), rig.mount("b")
    holder = {}
    for mount in a, b:
        (mount / "file").write_bytes(bytes(SIZE))
        # A descriptor of this kind is not flushed as each child of this program closes its copy.
        holder[mount] = os.open(mount / "file", os.O_PATH)
        (mount / "file").unlink()
    expect(rig.mount("late"), 2, "after its start")
    for mount in b, a:
        (mount / "lease").touch()
        rig.pause(mount.name)
        (c / "lease").chmod(0o600)
        expect(c, 2, f"while {mount.name} is stalled")
        rig.resume(mount.name)
        expect(c, 2, f"after the stall of {mount.name}")
    os.close(holder[a])
    expect(c, 1, "after a has let go")
    rig.kill("b")
    expect(c, 0, "after b has crashed")
