"""A read-only mount that polls because its steward is silent shows no old bytes after a successor, which has never heard of it, has rewritten the file and closed it."""
from pollers import Outage


def run(rig):
    rig.start("--read-only-keys", latency="5")
    outage = Outage(rig)
    (rig.mount("steward", env=outage.env) / "file").write_bytes(b"old")
    file = rig.mount("successor", env=outage.env) / "file"
    with outage.polling() as reader:
        rig.pause("successor"), rig.pause("steward")
    look = rig.mapper(reader / "file")
    assert look() == b"old"
    rig.kill("steward")
    look()
    rig.cut("reader")
    rig.resume("successor")
    with open(file, "r+b") as other:
        other.write(b"new")
    rig.expect(look(1) != b"old", "a mapping gave the old bytes after the successor's close")
