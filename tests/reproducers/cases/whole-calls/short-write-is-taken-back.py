"""A `write` that stops at a bad address keeps the bytes that it has counted, whatever its program does next.

The address comes just where the kernel would begin another piece. It is a page that may not be read, or one beyond the end of a mapped file.
The program leaves the file open, and calls `exec`, or exits under another name. Or a second thread makes the call, and the first one then does those things.
"""
import subprocess
from itertools import product

SHORT = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <unistd.h>
int file;
char **words;
void *fill(void *unused) {
    int source = memfd_create("source", 0), is_guarded = *words[2] == 'g';
    if (ftruncate(source, is_guarded ? 4 << 20 : 2 << 20)) return 0;
    char *bytes = mmap(0, 4 << 20, PROT_READ, MAP_SHARED, source, 0);
    if (is_guarded) mprotect(bytes + (2 << 20), 4096, PROT_NONE);
    struct iovec buffers[] = {{bytes, 1 << 20}, {bytes, 0}, {bytes + (1 << 20), 3 << 20}};
    printf("%ld", *words[3] == 'v' ? writev(file, buffers, 3) : write(file, bytes, 4 << 20)), fflush(stdout);
    return 0;
}
int main(int count, char **arguments) {
    pthread_t thread;
    words = arguments;
    file = open(words[1], O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
    if (*words[4] == 'a') fill(0);
    else pthread_create(&thread, 0, fill, 0), pthread_join(thread, 0), usleep(10000);
    return *words[5] == 'r' ? prctl(PR_SET_NAME, "renamed") : execl("/bin/true", "true", NULL);
}
"""


def run(rig):
    rig.start(latency="5")
    a, program = rig.mount("a"), rig.compile(SHORT)
    for words in product(("guarded", "ended"), ("plain", "vector"), ("alone", "threaded"), ("exec", "renamed")):
        path = a / "-".join(words)
        count = int(subprocess.run([program, path, *words], check=True, stdout=subprocess.PIPE).stdout)
        size = path.stat().st_size
        rig.expect(size == max(count, 0), f"{path.name}: a write that returned {count} left {size} bytes")
