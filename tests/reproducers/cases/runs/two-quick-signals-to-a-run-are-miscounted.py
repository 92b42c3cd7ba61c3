"""A command under `tarn run` or `tarn batch`, with no terminal, takes a signal to its group, and a second is sent at once. It gets both, and no more."""
import collections
import os
import select
import signal
import subprocess
import time

ECHO = r"""
#include <signal.h>
#include <unistd.h>
void note(int number) { write(3, "x", 1); }
int main(int count, char **words) {
    char byte;
    dup2(open(words[1], O_WRONLY), 3), signal(SIGINT, note), note(0);
    return read(0, &byte, 1);
}
"""
TRIES = 10


def run(rig):
    rig.start(latency="2")
    mount, program, pipe = rig.mount("a"), rig.compile(ECHO, "-include", "fcntl.h"), rig.home / "pipe"
    signal.signal(signal.SIGINT, signal.default_int_handler)
    os.mkfifo(pipe)
    heard = os.open(pipe, os.O_RDWR)
    for kind in "run", "batch":
        launcher = [] if os.environ.get("CONTROL") else [rig.binary, kind, ".", "--"]
        for second in os.kill, os.killpg:
            counts = collections.Counter()
            for _ in range(TRIES):
                job = subprocess.Popen([*launcher, program, pipe], cwd=mount, env=rig.env, start_new_session=True, stdin=subprocess.PIPE)
                os.read(heard, 1)
                time.sleep(0.1)
                os.killpg(job.pid, signal.SIGINT)
                os.read(heard, 1)  # The command has taken the first, so the kernel cannot merge the two there.
                second(job.pid, signal.SIGINT)
                select.select([heard], [], [], 1)
                time.sleep(0.1)
                job.communicate()
                counts[1 + (len(os.read(heard, 9)) if select.select([heard], [], [], 0)[0] else 0)] += 1
            rig.expect(counts[2] == TRIES, f"under tarn {kind}, killpg and then {second.__name__} gave these counts of signals: {dict(counts)}")
