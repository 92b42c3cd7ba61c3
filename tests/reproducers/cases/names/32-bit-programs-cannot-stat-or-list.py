"""A 32-bit program that was built without large-file support can `stat` and list what a mount has made, and call `statfs`.

This makes the old system calls itself, so that it needs no 32-bit libc, on x86-64. The control is a small tmpfs.
"""
import os
import subprocess

from rig import sh

CALLS = "stat", "getdents", "statfs"
PROGRAM = r"""
static int call(int number, long a, long b, long c) {
    __asm__ volatile("int $0x80" : "+a"(number) : "b"(a), "c"(b), "d"(c) : "memory");
    return number;
}
static char buffer[4096];
void _start(void) {
    int results[3] = {call(106, (long)"file", (long)buffer, 0), 1, call(99, (long)".", (long)buffer, 0)};
    int directory = call(5, (long)".", 0, 0), status = 0;
    while (results[1] > 0) results[1] = call(141, directory, (long)buffer, sizeof buffer);
    for (int n = 0; n < 3; n++) status |= (results[n] == -75 ? 1 : results[n] < 0 ? 8 : 0) << n;
    call(1, status, 0, 0);
}
"""


def run(rig):
    program = rig.compile(PROGRAM, "-m32", "-nostdlib", "-static", "-fno-pie", "-fno-stack-protector")

    def overflows(directory):
        (directory / "file").touch()
        status = subprocess.run([program], cwd=directory, check=False).returncode
        assert 0 <= status < 8, f"the program ended with {status}"
        return [name for bit, name in enumerate(CALLS) if status >> bit & 1]

    os.mkdir(local := rig.home / "local")
    sh("mount", "-t", "tmpfs", "-o", "size=1m,inode32", "none", local)
    assert not overflows(local), "the control failed"
    rig.start(latency="2")
    failed = overflows(rig.mount("a"))
    rig.expect(not failed, f"EOVERFLOW from {', '.join(failed)}")
