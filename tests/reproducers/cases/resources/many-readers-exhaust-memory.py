"""An ordinary user's small program makes the daemon take 2 GB, by reading 1 MiB from each of 9,000 threads while the store hiccups.

Kind: crash-or-hang
Needs: one ordinary fault (the store pauses for 3 s; with no pause the daemon reached 520 to 950 MiB)
Promise: 114, a daemon stays under 1 GiB whatever a user does.
Cause: only read. Every READ is begun at once. In `Reads::assemble` (fs/src/read.rs) each keeps up to CHUNKS_HELD_MAX decoded
    chunks while it waits for its last. `Fetcher::claim` (chunks/src/fetcher.rs) bounds only guesses, and late answers queue too.
Fix: have a read take its share of a bounded allowance before it fetches anything. Writes lack such a bound as well.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import subprocess
import threading
import time

READERS = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char bytes[1 << 20] __attribute__((aligned(4096)));
static pthread_barrier_t ready;
static int rounds;
void *work(void *number) {
    int file = open("big", O_RDONLY);
    pthread_barrier_wait(&ready);
    for (long at = (long)number * rounds; at < ((long)number + 1) * rounds; at++)
        if (pread(file, bytes, sizeof bytes, (at % 500 << 20) + 4096) != sizeof bytes) perror("read");
    return 0;
}
int main(int count, char **words) {
    static pthread_t threads[9000];
    pthread_attr_t small;
    count = atoi(words[1]), rounds = 9000 / count;
    pthread_attr_init(&small), pthread_attr_setstacksize(&small, 65536), pthread_barrier_init(&ready, 0, count);
    for (long i = 0; i < count; i++) if (pthread_create(threads + i, &small, work, (void *)i)) return 2;
    for (int i = 0; i < count; i++) pthread_join(threads[i], 0);
}
"""


def run(rig):
    rig.start()
    program, a = rig.compile(READERS), rig.mount("a", "--cache-size", "100MB")
    with open(a / "big", "wb") as file:
        file.writelines(os.urandom(1 << 15).ljust(1 << 20) for _ in range(501))
    assert rig.umount("a").returncode == 0
    b = rig.mount("b", "--cache-size", "100MB")
    threads = "30" if os.environ.get("CONTROL") else "9000"  # The same reads either way.
    rig.pause("store")
    threading.Timer(3, rig.resume, ["store"]).start()
    readers, peak = subprocess.Popen(["prlimit", "--nofile=10000", program, threads], cwd=b, user=1000), 0
    while readers.poll() is None and peak < 2048:
        peak = max(peak, rig.memory_mb("b"))
        time.sleep(0.01)
    print("peak", peak)
    assert readers.poll() in (None, 0)
    rig.expect(peak < 1024, f"the daemon reached {peak:.0f} MiB")
    rig.kill("b")
