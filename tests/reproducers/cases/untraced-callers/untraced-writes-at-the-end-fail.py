"""Under daemons that may not trace their callers, two mounts can make a plain write at the offset where a file ends, and the later one wins.

In the control the daemons can see their callers.
"""
import os


def run(rig):
    rig.start(latency="5")
    contain = rig.without_tracing()
    seeing = [rig.mount(name) for name in "ab"]
    untraced = [rig.mount(name, prefix=contain) for name in "cd"]

    def later_commit_wins(name, mounts):
        (mounts[0] / name).write_bytes(b"start\n")
        earlier, later = (os.open(mount / name, os.O_WRONLY) for mount in mounts)
        try:
            os.pwrite(earlier, b"one\n", 6), os.pwrite(later, b"two\n", 6)
            os.close(earlier), os.close(later)
        except OSError as error:
            return error
        return (mounts[0] / name).read_bytes() == b"start\ntwo\n"

    assert later_commit_wins("control", seeing) is True, "the control failed"
    outcome = later_commit_wins("file", untraced)
    rig.expect(outcome is True, f"two plain writes at the end of a file gave {outcome or 'the wrong bytes'}")
