// Preloaded into a daemon: hides the kernel's offer to map direct handles, which came with Linux 6.6.
#include <stdint.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { LENGTH = 0, OPCODE = 1, FLAGS2 = 14, FUSE_INIT = 26, ALLOW_MMAP = 1 << (36 - 32) };

ssize_t read(int descriptor, void *buffer, size_t room) {
    ssize_t length = syscall(SYS_read, descriptor, buffer, room);
    uint32_t *words = buffer;
    if (length > 4 * FLAGS2 + 4 && words[LENGTH] == length && words[OPCODE] == FUSE_INIT) {
        words[FLAGS2] &= ~ALLOW_MMAP;
    }
    return length;
}
