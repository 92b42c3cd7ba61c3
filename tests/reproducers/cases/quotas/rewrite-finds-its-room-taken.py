"""A rewrite that is no larger than its file succeeds, even if another program tries to take the room meanwhile.

Once its truncation has been committed the room is anybody's, as on a local disk. Then exactly one of the two gets it.
"""
import errno
import itertools
import os

SIZE = 8 << 20
COMMITS = {"nothing": lambda _: None, "a shell's close": lambda it: os.close(os.dup(it)), "an fsync": os.fsync}


def fills(descriptor):
    try:
        return os.write(descriptor, bytes(SIZE)) == SIZE
    except OSError as error:
        assert error.errno == errno.EDQUOT, error
        return False


def run(rig):
    rig.start("--quota", "10MiB", latency="5")
    a = rig.mount("a")
    for (how, commit), has_rival in itertools.product(COMMITS.items(), [False, True]):
        (a / "file").write_bytes(bytes(SIZE))
        with open(a / "file", "wb") as file:
            commit(file.fileno())
            with open(a / "other", "wb") as other:
                is_taken = has_rival and fills(other.fileno())
            rig.expect(is_taken == (has_rival and how != "nothing"), f"after {how}, the other file's write gave {is_taken}")
            rig.expect(fills(file.fileno()) != is_taken, f"after {how}, both or neither got the room")
        (a / "other").unlink()
