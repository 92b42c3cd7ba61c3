"""Bytes that are saved from dropped pages show at once, and undo no later write, truncation or store. Nor does a truncation pass for such bytes."""
import contextlib
import os

from unseen_reads import Scene

SIZE = 3 * 4096 + 100


def run(rig):
    scene = Scene(rig, SIZE)
    data, dots = scene.data, b"." * SIZE

    def expect(name, expected):
        rig.expect((scene.b / name).read_bytes() == expected, f"{name} has the wrong bytes")

    with scene.target("looked at") as (target, pages):
        scene.read(target, pages)
        rig.expect(os.pread(target, 100, 5000) == data[5000:5100], "a read lacks the bytes")
        rig.expect(pages[:] == data, "the mapping lacks the bytes")
    expect("looked at", data)

    with scene.target("written") as (target, pages):
        scene.read(target, pages)
        os.pwrite(target, dots[:200], 4000)
    expect("written", data[:4000] + dots[:200] + data[4200:])

    with scene.target("cut") as (target, pages):
        scene.read(target, pages)
        os.ftruncate(target, 5000)
        os.ftruncate(target, SIZE)
    expect("cut", data[:5000].ljust(SIZE, b"\0"))

    with scene.target("cut elsewhere") as (target, pages):
        pages[:] = data
        os.fsync(target)
        os.truncate(scene.b / "cut elsewhere", 5000)
        (scene.b / "cut elsewhere").write_bytes(data)
        os.fsync(target)
    expect("cut elsewhere", data)

    with contextlib.suppress(OSError), scene.target("stored to") as (target, pages):
        scene.read(target, pages, meanwhile=lambda: pages[0])
        pages[:3] = b".x."
        scene.expect_saved_or_failed("stored to", target, b".x." + data[3:])
