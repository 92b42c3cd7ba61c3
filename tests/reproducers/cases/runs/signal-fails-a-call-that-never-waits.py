"""`kill`, `bind` and a `sendmsg` with room never give EINTR on Linux, so programs do not retry them. In a run they must not either."""
PROGRAM = r"""
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>
void tick(int signal) {}
int main(void) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, 0);
    int pair[2];
    char byte;
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
    for (int round = 0; round < 3000; round++) {
        if (kill(getpid(), SIGURG)) perror("kill");
        int server = socket(AF_INET, SOCK_STREAM, 0);
        if (bind(server, (void *)&(struct sockaddr_in){AF_INET}, sizeof(struct sockaddr_in))) perror("bind");
        close(server);
        if (sendmsg(pair[0], &(struct msghdr){.msg_iov = &(struct iovec){&byte, 1}, .msg_iovlen = 1}, 0) < 0) perror("sendmsg");
        else read(pair[1], &byte, 1);
    }
}
"""


def run(rig):
    rig.start()
    done = rig.tarn("run", rig.mount("a"), "--", rig.compile(PROGRAM), check=True)
    errors = done.stderr.splitlines()
    rig.expect(not errors, f"{len(errors)} of 9000 calls failed: {sorted(set(errors))}")
