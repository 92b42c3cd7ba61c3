"""execve of a sound program fails with ENOEXEC if its daemon is killed between the kernel's first two reads of it.

The kernel chooses that error, and a dead daemon cannot prevent it.
"""
import ctypes
import errno
import os
import shutil
import struct
import subprocess
import sys
import threading

FAN_CLASS_CONTENT, FAN_ACCESS_PERM, FAN_ALLOW = 4, 0x20000, 1


def run(rig):
    rig.start(latency="5")
    program = rig.mount("a") / "program"
    shutil.copy("/bin/true", program)
    # fanotify lets this test stop the execve before each of its reads.
    libc = ctypes.CDLL(None)
    reads = libc.fanotify_init(FAN_CLASS_CONTENT, os.O_RDONLY)
    assert libc.fanotify_mark(reads, 1, ctypes.c_uint64(FAN_ACCESS_PERM), -1, bytes(program)) == 0

    def kill_before_the_second_read():
        for is_second in False, True:
            (file,) = struct.unpack_from("i", os.read(reads, 24), 16)
            if is_second:
                rig.kill("a")
            os.write(reads, struct.pack("iI", file, FAN_ALLOW))
        os.close(reads)

    threading.Thread(target=kill_before_the_second_read, daemon=True).start()
    said = subprocess.run([sys.executable, "-c", f"import os\ntry: os.execv('{program}', ['true'])\nexcept OSError as error: exit(error.errno)"])
    rig.expect(said.returncode != errno.ENOEXEC, "execve of a copy of /bin/true failed with ENOEXEC")
