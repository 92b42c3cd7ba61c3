"""A record that is stored over another descriptor's write, which is then thrown away, is saved whole or reported as lost.

Only its last byte differs from that write's. Stores to a page that showed no lost write are saved, and so is the record when it is stored again.
"""
import mmap
import os

from lost_tokens import stalled, succeeds

SIZE, ELSEWHERE = 1 << 18, 1 << 17


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    for finder, at in ("write-back", 0), ("close", 0), ("write-back", ELSEWHERE), ("close", ELSEWHERE):
        name = f"{finder} {at}"
        (a / name).write_bytes(b"." * SIZE)
        writer, mapper, other = os.open(b / name, os.O_WRONLY), os.open(b / name, os.O_RDWR), os.open(a / name, os.O_WRONLY)
        pages = mmap.mmap(mapper, 0)
        os.pwrite(writer, b"record 1", 0)
        os.pwrite(writer, b"b", SIZE)
        # This write takes the token, and conflicts once it is committed.
        with stalled(rig, "b"):
            os.pwrite(other, b"a", SIZE)
        assert pages[:8] == b"record 1"
        pages[at:at + 8] = b"record 2"
        if finder == "close":
            assert not succeeds(os.close, writer), "there was no conflict"
        is_saved = succeeds(os.fsync, mapper)
        succeeds(os.fsync, mapper)
        found = (a / name).read_bytes()[at:at + 8]
        rig.expect(found == b"record 2" or (found == b"." * 8 and not is_saved and not at), f"with a conflict found by a {finder}, offset {at} has {found}")
        pages[at:at + 8] = b"record 2"
        rig.expect(succeeds(os.fsync, mapper) and (a / name).read_bytes()[at:at + 8] == b"record 2", "the record could not be stored again")
