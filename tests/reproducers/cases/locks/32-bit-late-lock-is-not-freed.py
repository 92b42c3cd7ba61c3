"""A 32-bit program's lock that is granted after another thread has closed its descriptor is freed, though its parent still has that open file."""
import fcntl
import os
import subprocess
import time

WAITER = r"""
static inline __attribute__((always_inline)) long call(long number, long a, long b, long c) {
    __asm__ volatile("int $0x80" : "+a"(number) : "b"(a), "c"(b), "d"(c) : "memory");
    return number;
}
enum { EXIT = 1, READ = 3, WRITE = 4, CLOSE = 6, CLONE = 120, FCNTL64 = 221, SETLKW64 = 14, CLONE_FILES = 0x400, EBADF = 9 };
static short exclusive[12] = {1};
static char byte;
void _start(void) {
    if (call(CLONE, CLONE_FILES, 0, 0))
        call(EXIT, call(FCNTL64, FILE, SETLKW64, (long)exclusive) != -EBADF, 0, 0);
    call(READ, 0, (long)&byte, 1), call(CLOSE, FILE, 0, 0), call(WRITE, 1, (long)&byte, 1), call(EXIT, 0, 0, 0);
}
"""


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    holder, shared = os.open(a / "lock", os.O_RDWR | os.O_CREAT), os.open(b / "lock", os.O_RDWR)
    program = rig.compile(WAITER, "-m32", "-nostdlib", "-static", "-fno-pie", "-fno-stack-protector", f"-DFILE={shared}")
    fcntl.lockf(holder, fcntl.LOCK_EX)
    waiter = subprocess.Popen([program], pass_fds=[shared], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    with open(f"/proc/{waiter.pid}/syscall", "rb") as call:
        while not os.pread(call.fileno(), 99, 0).startswith(b"221 "):
            time.sleep(0.1)
    waiter.stdin.write(b"x"), waiter.stdout.read(1)
    fcntl.lockf(holder, fcntl.LOCK_UN)
    assert waiter.wait() == 0
    try:
        fcntl.lockf(holder, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        rig.expect(False, "the file is still locked after the process that locked it has ended")
