"""A file that one mount removes counts once for as long as any mounts hold it, even by `O_PATH` descriptors, and then no longer."""
import os
import time

QUOTA, SIZE = 20 << 20, 8 << 20


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b, c = mounts = [rig.mount(name) for name in "abc"]

    def expect_use(size, when):
        def uses():
            return [(it.f_blocks - it.f_bfree) * it.f_frsize for it in map(os.statvfs, mounts)]

        time.sleep(2)
        deadline = time.monotonic() + 10
        while uses() != [size] * 3 and time.monotonic() < deadline:
            time.sleep(0.1)
        rig.expect(uses() == [size] * 3, f"{when}, df shows {uses()} in place of {size}")

    for flags in os.O_RDONLY, os.O_PATH:
        (a / "file").write_bytes(bytes(SIZE))
        held = [os.open(mount / "file", flags) for mount in mounts]
        (a / "file").unlink()
        for descriptor in held:
            expect_use(SIZE, "while it is held")
            os.close(descriptor)
        expect_use(0, "once it has been let go of")
