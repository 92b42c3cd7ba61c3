"""Under a daemon that may not trace its callers, a crash loses an `O_DIRECT` write through one of io_uring's direct descriptors, whose close had succeeded.

Cause: the open and the write are both made on the program's own thread, so nothing shows that no FLUSH will follow (journal/bugs/unseen-direct-close-is-overtaken.md).
"""
import subprocess
import threading

from direct_descriptors import SOURCE

OPEN = next(line for line in SOURCE.splitlines() if "int fd" in line)
REGISTER = """
    int fd = 0, ordinary = open(words[1], O_WRONLY | O_DIRECT);
    syscall(SYS_io_uring_register, ring, IORING_REGISTER_FILES_UPDATE, &(struct io_uring_files_update){.fds = (long)&ordinary}, 1);
    close(ordinary);
"""


def run(rig):
    rig.start()
    save = rig.compile("#define _GNU_SOURCE\n#include <stdlib.h>\n" + SOURCE.replace(OPEN, REGISTER).replace("8 << 20", "4096").replace("is_direct});\n}", "is_direct}) || syscall(SYS_kill, atoi(words[3]), 9);\n}"))
    is_refusing = threading.Event()

    def hook(method, path, headers, forward):
        return (503, [], b"") if method == "PUT" and is_refusing.is_set() else forward()

    b, a = rig.mount("b"), rig.mount("a", prefix=rig.without_tracing(), env=rig.proxy(hook))
    (a / "file").write_bytes(b"o" * 4096)
    # The commit that follows the release must not beat the kill.
    is_refusing.set()
    threading.Timer(1, is_refusing.clear).start()
    subprocess.run([save, a / "file", "direct", str(rig.pids["a"])], check=True)
    rig.expect((b / "file").read_bytes() == b"n" * 4096, "the write is lost, though its close had succeeded")
