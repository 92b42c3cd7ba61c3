"""The core file of a program that was stopped in a `write` is whole.

Its thread's registers still show that call while the kernel writes the core file, and the thread counts as killed. The local disk is the control.
"""
import os
import signal
import subprocess
import time
from pathlib import Path

STUCK = r"""
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/uio.h>
#include <unistd.h>
int main(int count, char **words) {
    struct rlimit limit;
    getrlimit(RLIMIT_CORE, &limit);
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_CORE, &limit);
    struct iovec buffer = {memset(malloc(1 << 20), 0xa7, 1 << 20), 1 << 20};
    return count > 1 ? pwritev2(1, &buffer, 1, -1, RWF_APPEND) : write(1, buffer.iov_base, buffer.iov_len);
}
"""


def dump(program, directory):
    """Stops the program while it fills a pipe, and returns its core file, if the machine puts one there."""
    directory.mkdir()
    stuck = subprocess.Popen(program, cwd=directory, stdout=subprocess.PIPE)
    os.read(stuck.stdout.fileno(), 1)
    time.sleep(0.2)
    stuck.send_signal(signal.SIGABRT)
    stuck.wait(60)
    return b"".join(map(Path.read_bytes, directory.iterdir()))


def run(rig):
    rig.start(latency="5")
    a, program = rig.mount("a"), rig.compile(STUCK)
    for name, words in ("plain", []), ("appending", ["append"]):
        control, core = (dump([program, *words], place / name) for place in (rig.home, a))
        # Where the stack begins decides whether it takes one more page.
        is_whole = core[:64] == control[:64] and abs(len(core) - len(control)) <= 8192
        rig.expect(is_whole, f"a core file has {len(core)} bytes of {len(control)}, and begins {core[:4]}")
