// Preloaded into a daemon: stops it at the worst instant, once it has an answer and has only the
// write left to do. It acts on the first reply of $PAUSE_BYTES after the file $PAUSE_TRIGGER appears.
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t writev(int descriptor, const struct iovec *parts, int count) {
    if (count == 2 && parts[1].iov_len == atoi(getenv("PAUSE_BYTES")) &&
        unlink(getenv("PAUSE_TRIGGER")) == 0) {
        // No handler gets to run on waking, ahead of the write.
        sigset_t all;
        sigfillset(&all);
        pthread_sigmask(SIG_BLOCK, &all, NULL);
        raise(SIGSTOP);
    }
    return syscall(SYS_writev, descriptor, parts, count);
}
