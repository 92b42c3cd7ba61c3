"""Two mounts store and write to the same pages in a seeded order, through pauses and upgrades. No call fails, no byte is lost, and each close shows in both mappings."""
import mmap
import os
import random
import subprocess

SIZE, STEPS, STALL = 3 * 4096, 12, 3.5
TIMEOUT = 300


def run(rig):
    rig.start(latency="2")
    points, dice = {name: rig.mount(name) for name in "sab"}, random.Random(int(os.environ.get("SEED", "1")))
    (points["s"] / "file").write_bytes(expected := bytearray(SIZE))
    # A fault that waits would keep a thread from running. It is started first, since closing its copy of a descriptor would commit that file.
    waker = subprocess.Popen(["sh", "-c", f"while read pid; do sleep {STALL}; kill -CONT $pid; echo; done"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    files = {name: os.open(points[name] / "file", os.O_RDWR) for name in "ab"}
    mappings, places = {name: mmap.mmap(file, 0) for name, file in files.items()}, dice.sample(range(SIZE), SIZE)

    def change(name, ways=("dirty", "staged", "synced", "closed")):
        way, at = dice.choice(ways), places.pop()
        print(name, way, at, flush=True)
        expected[at] = 1
        if way == "closed":
            os.pwrite(files[name], b"\1", at)
            os.close(os.dup(files[name]))
            rig.expect(all(pages[at] for pages in mappings.values()), f"a mapping lacks the byte at {at} after its close")
            return
        mappings[name][at] = 1
        if way == "staged":
            os.pread(files[name], 1, at)
        elif way == "synced":
            mappings[name].flush()

    for _ in range(STEPS):
        (one, other), fault = dice.sample("ab", 2), dice.choice(("during a pause", "after a pause", "upgrade"))
        change(other), change(one, ("dirty", "staged"))
        print(fault, one, flush=True)
        if fault == "upgrade":
            rig.tarn("upgrade", points[one], check=True)
            rig.pids[one] = int((rig.home / f"{one}.pid").read_text())
        else:
            rig.pause(one)
            waker.stdin.write(b"%d\n" % rig.pids[one])
            change(other) if fault == "during a pause" else os.chmod(points["s"] / "file", 0o644)
            waker.stdout.readline()
            rig.resume(one)
        change(other)
    for pages in mappings.values():
        pages.flush()
    rig.expect((points["s"] / "file").read_bytes() == expected, "the file has the wrong bytes")
