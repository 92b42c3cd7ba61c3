"""A `bind` neither stalls nor fails when another mount changes the directory's mode, while a thread here sets its times and then computes."""
import os
import subprocess
import time

PROGRAM = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>
static volatile long rounds;
static void *touch(void *unused) {
    for (;;) {
        utimensat(AT_FDCWD, ".", 0, 0);
        for (long seen = rounds; rounds == seen;);
    }
}
int main(void) {
    pthread_create(&(pthread_t){0}, 0, touch, 0);
    for (time_t end = time(0) + 8; time(0) < end; rounds++) {
        struct sockaddr_un address = {AF_UNIX};
        sprintf(address.sun_path, "%ld", rounds);
        time_t began = time(0);
        int bound = socket(AF_UNIX, SOCK_STREAM, 0), failed = bind(bound, (void *)&address, sizeof address);
        if (failed || time(0) - began > 4) return printf("a bind took %ld s: %m", time(0) - began);
        close(bound);
    }
}
"""


def run(rig):
    rig.start(latency="5")
    a, b, program = rig.mount("a"), rig.mount("b"), rig.compile(PROGRAM)
    (a / "d").mkdir()
    process, mode = subprocess.Popen([program], cwd=a / "d", stdout=subprocess.PIPE, text=True), 0o755
    while process.poll() is None:
        os.chmod(b / "d", mode := mode ^ 0o020)
        time.sleep(0.01)
    rig.expect(not (finding := process.stdout.read()), finding)
