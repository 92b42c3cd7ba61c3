"""One user's stalled writes do not hold up another user's close, even if the daemon may not trace its callers.

A close beside an unfinished `write` takes one of the daemon's threads until that call is over. The user stalls 550 calls on a buffer
that is mapped from a paused mount, and closes each file meanwhile. Then root closes a file that another of its threads has filled with `sendfile`.
"""
import os
import subprocess
import threading
import time

TENANT = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>
#define FILES 550
struct iovec buffers[257];
void *stall(void *file) { return (void *)writev((long)file, buffers, 257); }
void *shut(void *file) { return (void *)(long)close((long)file); }
int main(int count, char **words) {
    long files[FILES];
    char name[16];
    pthread_t thread;
    /* The kernel sends 256 buffers in the first piece. */
    for (int it = 0; it < 256; it++) buffers[it] = (struct iovec){name, 1};
    buffers[256] = (struct iovec){mmap(0, 4096, PROT_READ, MAP_PRIVATE, open(words[1], O_RDONLY), 0), 1};
    for (int it = 0; it < FILES; it++) sprintf(name, "%d", it), files[it] = open(name, O_WRONLY | O_CREAT, 0600);
    puts(""), fflush(stdout), getchar();
    for (int it = 0; it < FILES; it++) pthread_create(&thread, 0, stall, (void *)files[it]);
    sleep(2);
    for (int it = 0; it < FILES; it++) pthread_create(&thread, 0, shut, (void *)files[it]);
    puts(""), fflush(stdout), pause();
}
"""


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", prefix=rig.without_tracing())
    a.chmod(0o1777)
    rig.tarn("create", "s3://b/other", check=True)
    other = rig.mount("other", url="s3://b/other")
    (other / "buffer").write_bytes(b"x" * 4096)
    tenant = subprocess.Popen([rig.compile(TENANT), other / "buffer"], cwd=a, user=1000, group=1000, extra_groups=[],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    tenant.stdout.readline()
    rig.pause("other")
    tenant.stdin.close()
    tenant.stdout.readline()
    time.sleep(3)

    file = os.open(a / "victim", os.O_WRONLY | os.O_CREAT)
    os.sendfile(file, os.open(__file__, os.O_RDONLY), 0, 100)
    closer = threading.Thread(target=os.close, args=(file,), daemon=True)
    closer.start()
    closer.join(20)
    rig.expect(not closer.is_alive(), "a close has waited 20 s for another user's writes to other files")
    rig.resume("other")
    tenant.kill()
