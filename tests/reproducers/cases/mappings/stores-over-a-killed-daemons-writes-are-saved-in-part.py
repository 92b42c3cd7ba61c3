"""A record that is stored over another descriptor's write, which is then lost with its daemon, is saved whole or not at all.

Only its last byte differs from that write's. The heir saves the stores to a page that showed no lost write.
"""
import mmap
import os
import signal

from lost_extensions import rejoin
from lost_tokens import succeeds

SIZE, ELSEWHERE = 1 << 18, 1 << 17


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b", "--restart")
    mappings = {}
    for at in 0, ELSEWHERE:
        (a / str(at)).write_bytes(b"." * SIZE)
        mapper = os.open(b / str(at), os.O_RDWR)
        mappings[at] = mapper, mmap.mmap(mapper, 0)
    for at, (_, pages) in mappings.items():
        os.pwrite(os.open(b / str(at), os.O_WRONLY), b"record 1", 0)
        assert pages[:8] == b"record 1"
        pages[at:at + 8] = b"record 2"
    os.kill(rig.pids["b"], signal.SIGKILL)
    rejoin(rig, "b")
    for at, (mapper, _) in mappings.items():
        assert any(succeeds(os.fsync, mapper) for _ in range(4)), "every fsync failed"
        found = (a / str(at)).read_bytes()[at:at + 8]
        rig.expect(found == b"record 2" or (found == b"." * 8 and not at), f"offset {at} has {found}")
