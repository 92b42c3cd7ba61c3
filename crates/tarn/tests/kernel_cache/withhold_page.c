// Preloaded into a daemon: once the file $WITHHOLD exists, the next reply of one page is never sent,
// so that page stays locked.
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t writev(int descriptor, const struct iovec *parts, int count) {
    if (count == 2 && parts[1].iov_len == getpagesize() && unlink(getenv("WITHHOLD")) == 0) {
        return parts[0].iov_len + parts[1].iov_len;
    }
    return syscall(SYS_writev, descriptor, parts, count);
}
