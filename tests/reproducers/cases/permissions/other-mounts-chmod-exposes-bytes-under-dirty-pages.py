"""Another mount's grant of access or rename first commits the stores in a mapping's dirty pages."""
import mmap
import os


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    caller = a if os.environ.get("CONTROL") else b
    for name, old in ("report", b"secret"), ("new", bytes(6)), ("final", b"saved"):
        (a / name).write_bytes(old)
        (a / name).chmod(0o600)
    with open(a / "report", "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        pages[:] = b"public"
        (caller / "report").chmod(0o644)
        os.seteuid(1000)
        seen = (b / "report").read_bytes()
        os.seteuid(0)
        rig.expect(seen == b"public", f"another user read {seen}")
    with open(a / "new", "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        pages[:] = b"output"
        (caller / "new").rename(caller / "final")
        seen = (b / "final").read_bytes()
        rig.expect(seen == b"output", f"a rename replaced a saved file with {seen}")
