"""In a run, a signal does not fail a call on a message queue that cannot wait."""
import os
import subprocess

PROGRAM = r"""
#include <errno.h>
#include <fcntl.h>
#include <mqueue.h>
#include <signal.h>
#include <stdio.h>
#include <sys/msg.h>
#include <sys/time.h>
#define TRY(call, ...) while (call(__VA_ARGS__) < 0 && errno == EINTR) puts(#call)
void tick(int signal) {}
int main() {
    struct { long type; char text[8192]; } message = {1};
    int old = msgget(IPC_PRIVATE, 0600), new = mq_open("/queue", O_RDWR | O_CREAT | O_NONBLOCK, 0600, 0);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, 0);
    for (int turn = 0; turn < 3000; turn++) {
        TRY(msgsnd, old, &message, 1, IPC_NOWAIT);
        TRY(msgrcv, old, &message, 1, 0, IPC_NOWAIT);
        TRY(mq_send, new, "x", 1, 0);
        TRY(mq_receive, new, message.text, 8192, 0);
    }
}
"""


def run(rig):
    rig.start()
    mount = rig.mount("a")
    in_run = [] if os.environ.get("CONTROL") == "1" else [rig.binary, "run", mount, "--"]
    failed = subprocess.check_output(["unshare", "--ipc", *in_run, rig.compile(PROGRAM)], env=rig.env, text=True, timeout=60).split()
    rig.expect(not failed, f"{len(failed)} of 12000 calls gave EINTR: {', '.join(sorted(set(failed)))}")
