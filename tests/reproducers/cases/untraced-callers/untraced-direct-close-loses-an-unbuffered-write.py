"""Under a daemon that may not trace its callers, an `O_DIRECT` write through one of io_uring's direct descriptors outlives a crash just after its close.

The open and the write are both made on the program's own thread, so no worker shows that no FLUSH will follow (journal/bugs/unseen-direct-close-is-overtaken.md).
"""
import os
import subprocess
import threading

from direct_descriptors import SOURCE

OPEN = next(line for line in SOURCE.splitlines() if "int fd" in line)
REGISTER = """
    int fd = 0, ordinary = open(words[1], O_WRONLY | O_DIRECT | atoi(words[4]));
    syscall(SYS_io_uring_register, ring, IORING_REGISTER_FILES_UPDATE, &(struct io_uring_files_update){.fds = (long)&ordinary}, 1);
    close(ordinary);
"""


def run(rig):
    rig.start()
    save = rig.compile("#include <stdlib.h>\n" + SOURCE.replace(OPEN, REGISTER).replace("8 << 20", "4096").replace("is_direct});\n}", "is_direct}) || syscall(SYS_kill, atoi(words[3]), 9);\n}"))
    is_refusing = threading.Event()

    def hook(method, path, headers, forward):
        return (503, [], b"") if method == "PUT" and is_refusing.is_set() else forward()

    b = rig.mount("b")
    for name, flags in ("blocking", 0), ("nonblocking", os.O_NONBLOCK):
        a = rig.mount(name, prefix=rig.without_tracing(), env=rig.proxy(hook))
        (a / name).write_bytes(b"o" * 4096)
        # The commit that follows the release must not beat the kill.
        is_refusing.set()
        threading.Timer(1, is_refusing.clear).start()
        subprocess.run([save, a / name, "direct", str(rig.pids[name]), str(flags)], check=True)
        rig.expect((b / name).read_bytes() == b"n" * 4096, f"the {name} write is lost, though its close had succeeded")
