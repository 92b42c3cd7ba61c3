"""What a program under gVisor has closed is seen by other mounts and outlives its daemon, by default and inside a run.

gVisor keeps the host's descriptor open after the program has closed its own, so the daemon hears of no close.
"""
from sandboxes import start_sandbox

PROGRAM = """
import mmap, os, time
for number in range(20):
    with open(str(number), "wb") as file:
        file.write(b"saved")
def change(name, flags, work):
    work(descriptor := os.open(name, flags))
    os.close(descriptor)
def store(descriptor):
    with mmap.mmap(descriptor, 0) as pages:
        pages[:3] = b"new"
change("large", os.O_WRONLY | os.O_CREAT, lambda it: print(os.write(it, b"l" * (5 << 20))))
change("created", os.O_WRONLY | os.O_CREAT, lambda it: None)
change("emptied", os.O_WRONLY | os.O_TRUNC, lambda it: None)
change("rewritten", os.O_WRONLY | os.O_TRUNC, lambda it: os.write(it, b"n"))
change("appended", os.O_WRONLY | os.O_APPEND, lambda it: os.write(it, b"er"))
change("shortened", os.O_WRONLY, lambda it: os.ftruncate(it, 1))
change("allocated", os.O_WRONLY, lambda it: os.posix_fallocate(it, 0, 5))
change("mapped", os.O_RDWR, store)
print("closed")
time.sleep(600)
"""
CHANGED = {"emptied": b"", "rewritten": b"n", "appended": b"older", "shortened": b"o", "allocated": b"old\0\0", "mapped": b"new"}
MADE = {"large": b"l" * (5 << 20), "created": b""} | {str(number): b"saved" for number in range(20)}


def run(rig):
    rig.start()
    b = rig.mount("b")
    for scene in "default", "run", "best-effort":
        (b / scene).mkdir()
        for name in CHANGED:
            (b / scene / name).write_bytes(b"old")
        a = rig.mount(scene, prefix=rig.without_tracing() if scene == "best-effort" else ())
        sandbox = start_sandbox(rig, scene, a / scene, PROGRAM, [rig.binary, "run", a, "--"] if scene == "run" else [])
        written = int(sandbox.stdout.readline())
        assert sandbox.stdout.readline() == "closed\n"
        rig.expect(written == 5 << 20 or scene == "best-effort", f"{scene}: a large write returned {written}")
        wanted = CHANGED | MADE | {"large": MADE["large"][:written]}
        for moment in "beside", "after a kill of":
            if moment != "beside":
                rig.kill(scene)
            wrong = [name for name, content in wanted.items() if not (path := b / scene / name).exists() or path.read_bytes() != content]
            rig.expect(not wrong, f"{scene}: {moment} the daemon, {len(wrong)} closed files are wrong, such as {wrong[:6]}")
