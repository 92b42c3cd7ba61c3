"""A read-only mount that polls because its steward is silent shows no old bytes after that steward has woken, rewritten the file and closed it."""
from pollers import Outage


def run(rig):
    rig.start("--read-only-keys", latency="5")
    outage = Outage(rig)
    (file := rig.mount("steward", env=outage.env) / "file").write_bytes(b"old")
    with outage.polling() as reader:
        rig.pause("steward")
    look = rig.mapper(reader / "file")
    assert look() == b"old"
    rig.cut("reader")
    rig.resume("steward")
    with open(file, "r+b") as other:
        other.write(b"new")
    rig.expect(look(1) != b"old", "a mapping gave the old bytes after the steward's close")
