// Preloaded into a daemon: stops it at the worst instant, once it has decided that the kernel may
// cache a reply and has only the write left to do. It acts on the first such reply after the file
// $PAUSE_TRIGGER appears. With $PAUSE_DEAFEN the thread hears no signal, its timer's included.
// The symbolic link $PAUSE_OUTCOME then says what the kernel did with the late reply.
#include <errno.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { ATTR_OUT_BYTES = 104, ENTRY_OUT_BYTES = 128 };

// Those words are the nanoseconds for which the name, or the attributes, may be kept.
static int is_cacheable(const struct iovec *parts, int count) {
    if (count != 2) return 0;
    const uint32_t *words = parts[1].iov_base;
    if (getenv("PAUSE_AT_NAME")) return parts[1].iov_len == ENTRY_OUT_BYTES && words[8] != 0;
    return parts[1].iov_len == ATTR_OUT_BYTES && words[2] != 0;
}

ssize_t writev(int descriptor, const struct iovec *parts, int count) {
    if (is_cacheable(parts, count) && unlink(getenv("PAUSE_TRIGGER")) == 0) {
        sigset_t all;
        sigfillset(&all);
        if (getenv("PAUSE_DEAFEN")) pthread_sigmask(SIG_BLOCK, &all, NULL);
        raise(SIGSTOP);
        ssize_t written = syscall(SYS_writev, descriptor, parts, count);
        int error = errno;
        symlink(written < 0 ? "refused" : "taken", getenv("PAUSE_OUTCOME"));
        errno = error;
        return written;
    }
    return syscall(SYS_writev, descriptor, parts, count);
}
