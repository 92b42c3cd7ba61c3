"""Each `RENAME_NOREPLACE` of a loop finds its source, though its paths are in the same buffers and a namesake has just gone."""
import ctypes
import os
from concurrent.futures import ThreadPoolExecutor

import warming
from rename_rivals import AT_FDCWD, NOREPLACE, libc

JOBS, SYS_RENAMEAT2 = 6, {"x86_64": 316, "aarch64": 276}[os.uname().machine]


def run(rig):
    rig.start(latency="1")
    there = rig.mount("a")
    for job in range(JOBS):
        for directory in "old", "new", "done":
            (there / f"{job}/{directory}").mkdir(parents=True)
        (there / f"{job}/old/job").touch(), (there / f"{job}/new/job").touch()
    mount = rig.mount("b")
    source, target = ctypes.create_string_buffer(4096), ctypes.create_string_buffer(4096)

    def rename():
        return libc.syscall(SYS_RENAMEAT2, AT_FDCWD, source, AT_FDCWD, target, NOREPLACE, 0) and ctypes.get_errno()

    with ThreadPoolExecutor(1) as worker:
        for here in (mount / str(job) for job in range(JOBS)):
            directories = [mount, here, here / "old", here / "new", here / "done"]
            warming.warm(*directories)
            os.close(worker.submit(os.open, here / "old/job", os.O_PATH).result())
            os.unlink(here / "old/job")
            warming.warm(*directories)
            source.value, target.value = bytes(here / "new/job"), bytes(here / "done/job")
            error = worker.submit(rename).result()
            rig.expect(not error, f"the rename of an existing file gave {os.strerror(error)}")
