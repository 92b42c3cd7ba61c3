// Preloaded into a daemon: makes one reply reach the kernel late, as if its caller were starved.
// It holds the first reply with attributes after the file $HOLD_TRIGGER appears, until just before
// the next one for that inode, or for two seconds if there is none.
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { ATTR_OUT_BYTES = 104, INO_WORD = 2 };

static _Atomic uint64_t held;

ssize_t writev(int descriptor, const struct iovec *parts, int count) {
    if (count == 2 && parts[1].iov_len == ATTR_OUT_BYTES) {
        uint64_t ino = ((const uint64_t *)parts[1].iov_base)[INO_WORD];
        if (unlink(getenv("HOLD_TRIGGER")) == 0) {
            held = ino;
            for (int waits = 0; held && waits < 2000; waits++) usleep(1000);
            held = 0;
        } else if (atomic_compare_exchange_strong(&held, &ino, 0)) {
            usleep(100 * 1000);
        }
    }
    return syscall(SYS_writev, descriptor, parts, count);
}
