// Preloaded into a daemon: holds the first reply of N bytes after the file $HOLD_DIRECTORY/hold-N appears.
// That file is renamed to held-N meanwhile, and the reply is sent once it has been removed.
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t writev(int descriptor, const struct iovec *parts, int count) {
    if (count == 2) {
        char hold[PATH_MAX], held[PATH_MAX];
        snprintf(hold, sizeof hold, "%s/hold-%zu", getenv("HOLD_DIRECTORY"), parts[1].iov_len);
        snprintf(held, sizeof held, "%s/held-%zu", getenv("HOLD_DIRECTORY"), parts[1].iov_len);
        if (rename(hold, held) == 0) {
            for (int waits = 0; access(held, F_OK) == 0 && waits < 20000; waits++) usleep(1000);
        }
    }
    return syscall(SYS_writev, descriptor, parts, count);
}
