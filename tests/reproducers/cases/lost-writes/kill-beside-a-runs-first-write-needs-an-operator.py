"""Only a run writes, and nobody else looks at its files. No kill under `--restart` leaves the mount waiting for `tarn rejoin`. The bug was a race, in one kill of some hundreds.

CONTROL=1 kills the daemon only once the writes have returned.
"""
import os
import random
import subprocess
import time

TIMEOUT = 240
WRITERS = r"""
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(int count, char **words) {
    char name[32];
    puts(""), fflush(stdout), fork(), fork(), fork(), fork();
    for (int number = 0;; number++) {
        sprintf(name, "%d-%d", getpid(), number);
        int file = open(name, O_WRONLY | O_CREAT, 0644);
        if (write(file, "text", 4) < 0 || count > 1) pause();
        close(file);
    }
}
"""


def run(rig):
    rig.start(latency="5")
    a, program, control = rig.mount("a", "--restart"), rig.compile(WRITERS), ["pause"] if os.environ.get("CONTROL") else []
    end, kills = time.monotonic() + (20 if control else 150), 0
    while time.monotonic() < end:
        job = subprocess.Popen([rig.binary, "run", a, "--", program, *control], cwd=a, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        assert job.stdout.readline()
        time.sleep(0.5 if control else random.uniform(0.01, 0.04))
        rig.restart("a")
        kills += 1
        os.statvfs(a)
        job.kill(), job.communicate()
        if not rig.expect("tarn rejoin" not in rig.tarn("status", a).stdout, f"after kill {kills}, the mount needs an operator"):
            return
