"""Large writes whose buffer another thread keeps spoiling. The writing thread then ends, and its program calls `exec`."""
import subprocess

WRITER = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
#define MIB (1 << 20)
int file;
char *buffer;
void *spoil(void *unused) { for (;;) mprotect(buffer + MIB, 4096, PROT_NONE), usleep(1), mprotect(buffer + MIB, 4096, PROT_READ), usleep(1); }
void *fill(void *unused) { return (void *)(long)printf("%zd\n", write(file, buffer, 2 * MIB)); }
int main(int count, char **words) {
    pthread_t thread;
    file = open(words[1], O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
    buffer = memset(mmap(0, 2 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), FILLER, FILLED);
    setbuf(stdout, 0), pthread_create(&thread, 0, spoil, 0);
    pthread_create(&thread, 0, fill, 0), pthread_join(thread, 0), usleep(AFTERLIFE);
    return execl("/bin/true", "true", NULL);
}
"""


def spoil_buffers(rig, filler, filled=2 << 20, afterlife_us=10_000, rounds=100):
    rig.start(latency="0")
    a, program = rig.mount("a"), rig.compile(WRITER, f"-DFILLER={filler}", f"-DFILLED={filled}", f"-DAFTERLIFE={afterlife_us}")
    for number in range(rounds):
        path = a / str(number)
        count = int(subprocess.run([program, path], check=True, stdout=subprocess.PIPE).stdout)
        size = path.stat().st_size
        if not rig.expect(size == max(count, 0), f"a write that returned {count} left {size} bytes"):
            return
