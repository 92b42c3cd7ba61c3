"""Under a daemon that may not trace its callers, the writes through a direct descriptor that io_uring has just closed are seen elsewhere, and outlive a crash.

Such a daemon cannot tell where a large call ends, so it gives short counts, from which the program carries on.
"""
import subprocess

from direct_descriptors import SOURCE

WRITE = next(line for line in SOURCE.splitlines() if "int written" in line)
WRITE_ALL = """
    int written = 0;
    for (int more = 1; more > 0 && written < sizeof bytes; written += more)
        more = call((struct io_uring_sqe){.opcode = IORING_OP_WRITE, .flags = IOSQE_FIXED_FILE, .fd = fd, .off = written, .addr = (long)bytes + written, .len = sizeof bytes - written});
"""


def run(rig):
    rig.start()
    save = rig.compile(SOURCE.replace("setup, 4", "setup, 32").replace(WRITE, WRITE_ALL))
    b, a = rig.mount("b"), rig.mount("a", prefix=rig.without_tracing())
    for name in "read", "crashed":
        (a / name).write_bytes(b"old")
        subprocess.run([save, a / name, "direct"], check=True)
        if name == "crashed":
            rig.kill("a")
        is_whole = (b / name).stat().st_size == 8 << 20 and (b / name).read_bytes() == b"n" * (8 << 20)
        rig.expect(is_whole, f"another mount did not see all the bytes after the close ({name})")
