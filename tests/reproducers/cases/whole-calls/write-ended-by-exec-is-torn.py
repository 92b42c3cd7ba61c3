"""A `write` whose thread is ended by another thread's `exec` leaves all its bytes or none.

The writer is the first thread, whose id the new program takes over, or a later one. The descriptor is closed by the `exec`, or inherited.
"""
import subprocess

SIZE = 256 << 20
REPLACED = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
int file;
void *fill(void *size) {
    if (write(file, mmap(0, (long)size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), (long)size) < 0) exit(1);
    return (void *)(long)pause();
}
void *replace(void *unused) {
    struct stat seen = {0};
    while (seen.st_size == 0) fstat(file, &seen);
    return (void *)(long)execl("/bin/true", "true", NULL);
}
int main(int count, char **words) {
    pthread_t thread;
    void *size = (void *)atol(words[2]);
    int is_first = *words[3] == 'f';
    file = open(words[1], O_WRONLY | O_CREAT | (*words[4] == 'c' ? O_CLOEXEC : 0), 0644);
    pthread_create(&thread, 0, is_first ? replace : fill, size);
    (is_first ? fill : replace)(size);
}
"""


def run(rig):
    rig.start(latency="5")
    a, program = rig.mount("a"), rig.compile(REPLACED)
    for writer in "first", "later":
        for descriptor in "closed", "inherited":
            path = a / f"{writer}-{descriptor}"
            subprocess.run([program, path, str(SIZE), writer, descriptor], check=True)
            size = path.stat().st_size
            rig.expect(size in (0, SIZE), f"the {writer} thread's write left {size} bytes, with its descriptor {descriptor}")
