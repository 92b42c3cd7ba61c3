"""Two mounts each rename a file in the root that the other is writing by `sendfile`. Both succeed, even if seccomp keeps the daemons from opening a file by its number."""
import os

from crossed_renames import NEW, cross, saved_file
from rig import WITHOUT_BREAKPOINTS


def run(rig):
    rig.start(latency="2")
    (rig.home / "new").write_bytes(NEW)
    new = os.open(rig.home / "new", os.O_RDONLY)
    for call in "unshare", "open_by_handle_at":
        refuse = rig.compile(WITHOUT_BREAKPOINTS.replace("SYS_perf_event_open", "ALSO"), f"-DALSO=SYS_{call}")
        one, two = (rig.mount(f"{call}-{number}", prefix=[refuse]) for number in (1, 2))
        x, y = f"{call}-x", f"{call}-y"
        cross(rig, [saved_file(one / x), saved_file(two / y)], [(two / x, two / f"{x}.moved"), (one / y, one / f"{y}.moved")],
              lambda descriptor: os.sendfile(descriptor, new, 0, len(NEW)))
