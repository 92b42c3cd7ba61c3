"""In a sticky directory, a user who makes and removes `NAME.lock` neither publishes half a rewrite of another user's private file, nor cuts its writes short.

Nor does a removal that fails with `ENOTEMPTY`. The control is a directory with another name.
"""
import contextlib
import os
import threading

STRANGER = 1000
RECORD = bytes(8 << 20)


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    a.chmod(0o1777)

    def make_and_remove(path):
        path.mkdir()
        path.rmdir()

    def is_half_published(name, meddle):
        (a / name).touch(0o600)
        (a / name).write_text("old contents")
        with open(a / name, "wb", 0) as file:
            file.write(b"half")
            meddle()
            return (b / name).read_text() != "old contents"

    def fail_to_remove(path):
        (path / "owner").mkdir(parents=True)
        with contextlib.suppress(OSError):
            path.rmdir()

    def are_writes_whole(name, suffix):
        def meddle():
            with contextlib.suppress(OSError):
                while True:
                    make_and_remove(a / f"{name}{suffix}")

        rig.tenant(STRANGER, threading.Thread(target=meddle).start)
        with open(os.open(a / name, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600), "ab", 0) as log:
            return all(log.write(RECORD) == len(RECORD) for _ in range(8))

    # A child that closed its copy of the descriptor would commit the file. Those of `tenant` stay.
    assert not is_half_published("control", lambda: rig.tenant(STRANGER, lambda: make_and_remove(a / "control.other"))), "a control failed"
    rig.expect(not is_half_published("private", lambda: rig.tenant(STRANGER, lambda: make_and_remove(a / "private.lock"))), "a stranger published half a rewrite")
    rig.expect(not is_half_published("held", lambda: fail_to_remove(a / "held.lock")), "a removal that failed published half a rewrite")
    assert are_writes_whole("control-log", ".other"), "a control failed"
    rig.expect(are_writes_whole("log", ".lock"), "a stranger cut an append short")
