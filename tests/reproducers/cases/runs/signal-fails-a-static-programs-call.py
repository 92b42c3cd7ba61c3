"""`kill` never gives EINTR on Linux. In a run it must not either, even in a program that loads no library to repeat it."""

PROGRAM = r"""
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>
void tick(int signal) {}
int main(void) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, 0);
    for (int round = 0; round < 9000; round++)
        if (kill(getpid(), SIGURG)) perror("kill");
}
"""


def run(rig):
    rig.start()
    done = rig.tarn("run", rig.mount("a"), "--", rig.compile(PROGRAM, "-static"), check=True)
    rig.expect(not done.stderr, f"{len(done.stderr.splitlines())} of 9000 calls failed")
