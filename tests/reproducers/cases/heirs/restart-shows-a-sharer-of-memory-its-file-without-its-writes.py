"""After a kill has lost a server's writes, no worker that shares its memory across an `exec` is shown the file without them, even a new one, until the mount rejoins."""
import contextlib
import mmap
import os

from lost_extensions import extend, kill_daemon, mount_with_table, rejoin, start_looker


def run(rig):
    def start_worker():
        return start_looker(a, f"import mmap; memory = mmap.mmap({memory}, 0)", pass_fds=[memory])

    a = mount_with_table(rig)
    os.ftruncate(memory := os.memfd_create("buffers"), 4096)
    with mmap.mmap(memory, 0):
        worker, stranger = start_worker(), start_looker(a)
        assert (worker(), stranger()) == ("saved", "saved")
        table = extend(a)
        kill_daemon(rig)
        seen = worker(), start_worker()(), stranger()
        rig.expect(seen == ("EIO", "EIO", "EIO"), f"an old worker, a new one and another program read {seen}")
        with contextlib.suppress(OSError):
            os.fsync(table)
        rig.expect(worker() == "EIO", "an fsync has ended the refusal")
        rejoin(rig)
        rig.expect(worker() == "saved", "the worker was still refused after an fsync and a rejoin")
