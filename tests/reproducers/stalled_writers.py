"""Tenants keep hundreds of `write` calls stalled half-way, on buffers that end in a mapping of a paused mount."""
import os
import subprocess
import threading
import time

TENANT = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
enum { READY = 1 << 20 };
char *buffer;
void *append(void *file) { return (void *)write((long)file, buffer, READY + 4096); }
int main(int count, char **words) {
    int writers = atoi(words[2]), files[writers];
    buffer = mmap(0, READY + 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mmap(buffer + READY, 4096, PROT_READ, MAP_PRIVATE | MAP_FIXED, open(words[1], O_RDONLY), 0) == MAP_FAILED) return 1;
    for (int number = 0; number < writers; number++) {
        char name[16];
        sprintf(name, "%d-%d", getuid(), number);
        if ((files[number] = open(name, O_WRONLY | O_CREAT | O_APPEND, 0600)) < 0) return 1;
    }
    puts("ready"), fflush(stdout), getchar();
    pthread_t thread;
    for (int number = 0; number < writers; number++) pthread_create(&thread, 0, append, (void *)(long)files[number]), usleep(5000);
    puts("stalled"), fflush(stdout), getchar();
}
"""


def close_beside_stalled_writers(rig, users, writers):
    """Stalls `writers` calls of each of the `users`, and expects that another user's close still returns."""
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    rig.tarn("create", "s3://b/slow", check=True)
    (rig.mount("maker", url="s3://b/slow") / "page").write_bytes(bytes(4096))
    rig.umount("maker")
    slow = rig.mount("slow", url="s3://b/slow")
    a.chmod(0o1777)
    command = [rig.compile(TENANT), slow / "page", str(writers)]
    tenants = [subprocess.Popen(command, cwd=a, user=user, group=1000, extra_groups=[], stdin=subprocess.PIPE,
                                stdout=subprocess.PIPE, bufsize=0) for user in users]
    assert all(tenant.stdout.readline() == b"ready\n" for tenant in tenants)
    rig.pause("slow")
    for tenant in tenants:
        tenant.stdin.write(b"\n")
        assert tenant.stdout.readline() == b"stalled\n"
    time.sleep(5)
    threads = len(os.listdir(f"/proc/{rig.pids['a']}/task"))
    rig.expect(threads < 1000, f"the daemon runs {threads} threads")

    file = os.open(a / "large", os.O_WRONLY | os.O_CREAT)
    writer = threading.Thread(target=os.write, args=[file, bytes(200 << 20)])
    writer.start()
    while not os.fstat(file).st_size:
        pass
    closer = threading.Thread(target=os.close, args=[os.dup(file)])
    closer.start()
    writer.join()
    closer.join(20)
    rig.expect(not closer.is_alive(), f"another user's close had not returned 20 s after their write, with {threads} threads in the daemon")
    rig.kill("slow")
    for tenant in tenants:
        tenant.kill()
