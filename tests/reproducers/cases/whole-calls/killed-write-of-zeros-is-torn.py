"""At whatever moment another thread ends its program, a large write of zeros leaves all its bytes or none, in every kind of memory."""
import itertools
import subprocess

SIZE, ROUNDS = 32 << 20, 10
WRITER = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>
int file;
void *fill(void *buffer) { return (void *)write(file, buffer, SIZE); }
int main(int count, char **words) {
    pthread_t thread;
    struct stat seen = {0};
    char memory = *words[2], *buffer = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == 'h') madvise(buffer, SIZE, MADV_HUGEPAGE);
    if (memory == 't' || memory == 'f') memset(buffer, 0, SIZE);
    if (memory == 'f' && !fork()) _exit(0);
    wait(0);
    file = open(words[1], O_WRONLY | O_CREAT | (*words[3] == 'c' ? O_CLOEXEC : 0), 0644);
    pthread_create(&thread, 0, fill, buffer);
    while (seen.st_size == 0) fstat(file, &seen);
    usleep(atoi(words[4]));
    return *words[3] == 'e' ? 0 : execl("/bin/sleep", "sleep", "0.05", NULL);
}
"""


def run(rig):
    rig.start(latency="0")
    a, program, sizes = rig.mount("a"), rig.compile(WRITER, f"-DSIZE={SIZE}"), []
    for memory, end, number in itertools.product(("touched", "forked", "untouched", "huge"), ("exit", "closing-exec", "inheriting-exec"), range(ROUNDS)):
        path = a / f"{memory}-{end}-{number}"
        subprocess.run([program, path, memory, end, str(number * 100)], check=True)
        sizes.append(path.stat().st_size)
        rig.expect(sizes[-1] in (0, SIZE), f"{path.name} has {sizes[-1]} bytes")
    assert 0 in sizes
