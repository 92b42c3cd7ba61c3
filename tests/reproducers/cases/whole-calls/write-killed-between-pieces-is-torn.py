"""At whatever moment of a large write its program is killed, the call leaves all its bytes or none, even if its thread is gone before the close."""
import os
import subprocess
import time

SIZE, KILLS = 32 << 20, 200
WRITER = r"""
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static char stack[1 << 16];
static int keep_files(void *unused) { return read(0, stack, 1); }
int main(int count, char **words) {
    long size = atol(words[1]);
    clone(keep_files, stack + sizeof stack, CLONE_FILES | SIGCHLD, 0);
    return write(1, memset(malloc(size), 'n', size), size) != size;
}
"""


def run(rig):
    rig.start(latency="0")
    a, writer = rig.mount("a"), rig.compile(WRITER)
    sizes = []
    for number in range(KILLS):
        with open(a / str(number), "wb") as file:
            child = subprocess.Popen([writer, str(SIZE)], stdin=subprocess.PIPE, stdout=file, stderr=subprocess.PIPE)
            while not os.fstat(file.fileno()).st_size:
                pass
            time.sleep(number * 10e-6)
            child.kill(), child.wait(), child.communicate()
        sizes.append((a / str(number)).stat().st_size)
    assert 0 in sizes
    torn = [size for size in sizes if size not in (0, SIZE)]
    rig.expect(not torn, f"{len(torn)} of {KILLS} calls were torn")
