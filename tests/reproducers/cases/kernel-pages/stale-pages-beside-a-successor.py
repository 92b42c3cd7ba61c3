"""A read-only mount that polls because its steward is silent shows a file's old bytes after a successor has rewritten it and closed it.

The successor has never heard of it, and would hold the others up for too long if it waited for such mounts (journal/bugs/stale-pages-beside-a-silent-steward.md).
"""


def run(rig):
    rig.start(latency="5")
    (rig.mount("steward") / "file").write_bytes(b"old")
    file = rig.mount("successor") / "file"
    rig.pause("successor"), rig.pause("steward")
    look = rig.mapper(rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"}) / "file")
    assert look() == b"old"
    rig.kill("steward")
    look()
    rig.cut("reader")
    rig.resume("successor")
    with open(file, "r+b") as other:
        other.write(b"new")
    rig.expect(look(1) != b"old", "a mapping gave the old bytes after the successor's close")
