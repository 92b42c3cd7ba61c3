"""A read-only mount that has no steward and is cut off shows no old bytes after a deferred close on a mount that has resumed the volume.

Its fault waits, and then gets the new bytes. A snapshot keeps its pages meanwhile.
"""
import select
import subprocess

LOOK = """
import mmap, os, sys
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
while True:
    print(pages[:].decode())
    input()
"""


def run(rig):
    rig.start("--read-only-keys", latency="5")
    (rig.mount("writer") / "file").write_bytes(b"old")
    rig.umount("writer")
    rig.tarn("snapshot", rig.url, "kept", check=True)
    lookers = {}
    for name, url in ("snapshot", f"{rig.url}@kept"), ("reader", rig.url):
        path = rig.mount(name, "--read-only", url=url, env={"AWS_ACCESS_KEY_ID": "reader"}) / "file"
        lookers[name] = subprocess.Popen(["python3", "-uc", LOOK, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        assert lookers[name].stdout.readline() == b"old\n"
        rig.cut(name)
    with open(rig.mount("writer", "--async-close") / "file", "r+b") as file:
        file.write(b"new")
    for looker in lookers.values():
        looker.stdin.write(b"\n")
    rig.expect(select.select([lookers["snapshot"].stdout], [], [], 10)[0], "a snapshot has lost its pages")
    select.select([lookers["reader"].stdout], [], [], 1)
    rig.heal("reader")
    seen = lookers["reader"].stdout.readline()
    rig.expect(seen == b"new\n", f"the mapping shows {seen} after the other mount's close")
