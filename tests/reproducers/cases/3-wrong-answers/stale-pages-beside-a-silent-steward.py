"""A read-only mount that polls because its steward is silent shows a file's old bytes after that steward has woken, rewritten it and closed it.

The steward has never heard of it, and only one that resumes a paused volume waits for such mounts (journal/bugs/polling-mount-keeps-old-pages.md).
"""


def run(rig):
    rig.start(latency="5")
    (file := rig.mount("steward") / "file").write_bytes(b"old")
    rig.pause("steward")
    look = rig.mapper(rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"}) / "file")
    assert look() == b"old"
    rig.cut("reader")
    rig.resume("steward")
    with open(file, "r+b") as other:
        other.write(b"new")
    rig.expect(look(1) != b"old", "a mapping gave the old bytes after the steward's close")
