"""A read-only mount that polls because its steward is silent shows no old bytes after that steward has woken, rewritten the file and closed it."""


def run(rig):
    rig.start(latency="5")
    (file := rig.mount("steward") / "file").write_bytes(b"old")
    rig.pause("steward")
    rig.refuse("reader")
    look = rig.mapper(rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"}) / "file")
    assert look() == b"old"
    rig.cut("reader")
    rig.resume("steward")
    with open(file, "r+b") as other:
        other.write(b"new")
    rig.expect(look(1) != b"old", "a mapping gave the old bytes after the steward's close")
