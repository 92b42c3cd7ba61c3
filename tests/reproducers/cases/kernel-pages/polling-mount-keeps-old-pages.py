"""On a read-only mount that has no steward, a mapping follows a writer that has come and gone between two looks at the store, with no call on that mount."""
import subprocess
import threading

WATCH = """
import mmap, os, sys, time
pages, deadline = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ), time.monotonic() + 20
print(pages[:].decode())
while pages[:] == b"old" and time.monotonic() < deadline:
    time.sleep(0.1)
print(pages[:].decode())
"""


def run(rig):
    rig.start("--read-only-keys", latency="5")
    (rig.mount("writer") / "file").write_bytes(b"old")
    rig.umount("writer")
    may_look = threading.Event()
    may_look.set()

    def hold(method, path, headers, forward):
        may_look.wait()
        return forward()

    reader = rig.mount("reader", "--read-only", env=rig.proxy(hold) | {"AWS_ACCESS_KEY_ID": "reader"})
    # Another process has the mapping, since each program that this one starts would close a copy of its descriptor.
    watcher = subprocess.Popen(["python3", "-uc", WATCH, reader / "file"], stdout=subprocess.PIPE, text=True)
    assert watcher.stdout.readline() == "old\n"
    may_look.clear()
    with open(rig.mount("writer") / "file", "r+b") as file:
        file.write(b"new")
    rig.umount("writer")
    may_look.set()
    rig.expect(watcher.stdout.readline() == "new\n", "the mapping still shows the old bytes after 20 s")
