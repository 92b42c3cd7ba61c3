"""An append whose buffer maps its own file is made whole, as when a program doubles a file.

If the file is over 1 MiB and ends within a page, the call instead stalls for 3 s and returns a short count, with no fault. The part that was written is
saved. On ext4 it is whole.

The likely cause, from the code: the kernel drops the old last page before the write, and faults it in again for the call's last piece. That READ must give the
earlier pieces their place, and so waits for the very call that waits for it. A fix could give the writer's own fault the page without the call's bytes.
"""
import mmap
import os
import time

SIZE = 3 << 20 if os.environ.get("CONTROL") else 3_000_000


def run(rig):
    rig.start(latency="2")
    (path := rig.mount("a") / "file").write_bytes(os.urandom(SIZE))
    file = os.open(path, os.O_RDWR | os.O_APPEND)
    mapping, began = mmap.mmap(file, 0, access=mmap.ACCESS_READ), time.monotonic()
    count = os.write(file, mapping)
    rig.expect(count == SIZE, f"the append wrote {count} of {SIZE} bytes, in {time.monotonic() - began:.1f} s")
