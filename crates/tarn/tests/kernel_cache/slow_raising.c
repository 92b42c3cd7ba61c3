// Preloaded into a daemon: a thread that is about to raise a file's size first sleeps deeply, as in a page fault.
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t writev(int descriptor, const struct iovec *parts, int count) {
    // The parent of a `vfork` sleeps in that way until its child has ended.
    if (count == 2 && parts[1].iov_base == NULL && vfork() == 0) {
        usleep(20 * 1000);
        _exit(0);
    }
    return syscall(SYS_writev, descriptor, parts, count);
}
