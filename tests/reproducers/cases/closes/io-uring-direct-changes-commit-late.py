"""Every kind of change through one of io_uring's direct descriptors outlives a crash after its close, whether or not the daemon may trace it.

An ordinary descriptor that a ring with no table of files has opened with O_TRUNC still shows other mounts nothing until its close.
"""
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from direct_descriptors import SOURCE

WRITE = next(line for line in SOURCE.splitlines() if "int written" in line)
CALL = "call((struct io_uring_sqe){.flags = IOSQE_FIXED_FILE, .fd = fd, %s})"
# The flags of the open, what follows it, and the bytes that this leaves of b"old". The opcode 55 truncates.
CHANGES = {
    "create": ("O_CREAT", "fd", b""),
    "empty": ("O_TRUNC", "fd", b""),
    "grow": ("0", CALL % ".opcode = IORING_OP_FALLOCATE, .addr = 4", b"old\0"),
    "shorten": ("0", CALL % ".opcode = 55, .off = 1", b"o"),
}


def program(rig, flags, step, source=SOURCE):
    return rig.compile(source.replace("O_WRONLY", f"O_WRONLY | {flags}").replace(WRITE, f"int written = sizeof bytes + {step};"))


def run(rig):
    rig.start(latency="5")
    dead = {}
    for change, (flags, step, left) in CHANGES.items():
        changer = program(rig, flags, step)
        for name, prefix in (change, ()), (f"{change}-untraced", rig.without_tracing()):
            def delay(method, path, headers, forward, name=name):
                time.sleep(0.3 * (method == "PUT" and "/log/" in path))
                return None if name in dead else forward()

            rig.tarn("create", url := f"s3://b/{name}", check=True)
            path = rig.mount(name, url=url, env=rig.proxy(delay), prefix=prefix) / "file"
            if change != "create":
                path.write_bytes(b"old")
            subprocess.run([changer, path, "direct"], check=True)
            dead[name] = left
            rig.kill(name)
            rig.host(f"after-{name}")  # The rig can make only one at a time.

    def has_survived(name):
        after = rig.mount(f"after-{name}", url=f"s3://b/{name}") / "file"
        return after.exists() and after.read_bytes() == dead[name]

    with ThreadPoolExecutor(len(dead)) as pool:
        for name, is_saved in zip(dead, pool.map(has_survived, dead), strict=True):
            rig.expect(is_saved, f"a crash lost a change whose close had succeeded ({name})")

    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"old")
    waiter = program(rig, "O_TRUNC", 'write(1, "\\n", 1) * read(0, bytes, 1)', SOURCE.replace("syscall(SYS_io_uring_register", "// "))
    with subprocess.Popen([waiter, a / "file", "ordinary"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        rig.expect((b / "file").read_bytes() == b"old", "an ordinary descriptor's rewrite was published empty")
