"""Pages that a daemon had just fetched as it was paused are read again, even if their request wakes before the daemon has noticed the pause."""
import multiprocessing
import os
import queue
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SHIM = r"""
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>
static _Atomic int is_waking;
/* Stops the daemon once it has received the bytes that the trigger holds. */
ssize_t recv(int socket, void *buffer, size_t room, int flags) {
    ssize_t length = recvfrom(socket, buffer, room, flags, 0, 0);
    char end[8];
    int trigger = length > 0 ? open(TRIGGER, O_RDONLY) : -1;
    if (trigger < 0) return length;
    int has_end = read(trigger, end, sizeof end) == sizeof end && memmem(buffer, length, end, sizeof end);
    close(trigger);
    if (has_end && unlink(TRIGGER) == 0) is_waking = 1, raise(SIGSTOP);
    return length;
}
/* Its timers then go off late. */
int epoll_wait(int poller, struct epoll_event *events, int room, int patience) {
    int count = epoll_pwait(poller, events, room, patience, 0);
    if (is_waking) usleep(100000), usleep(100000), is_waking = 0;
    return count;
}"""


def send(file):
    sent = os.memfd_create("sent")
    return os.pread(sent, os.sendfile(sent, file, 0, 3), 0)


def run(rig):
    rig.start(latency="5")
    (rig.mount("writer") / "file").write_bytes(b"old" + os.urandom(500_000))
    rig.umount("writer")
    may_fetch, trigger, held = threading.Event(), rig.home / "trigger", queue.Queue()
    may_fetch.set()

    def hold(method, path, headers, forward):
        reply = forward()
        if "pack/" in path and not may_fetch.is_set():
            held.put(reply[2])
            may_fetch.wait()
        return reply

    def rewrite():
        # A peer that had been there before might have done the fetching.
        may_rewrite.wait()
        with open(rig.mount("a") / "file", "r+b") as other:
            other.write(b"new")

    # It starts first, since a new program would close its copy of the paused mount's file.
    forks = multiprocessing.get_context("fork")
    may_rewrite, rewriter = forks.Event(), forks.Process(target=rewrite)
    rig.host("a"), rewriter.start()
    shim = rig.compile(SHIM, "-shared", "-fPIC", f'-DTRIGGER="{trigger}"')
    b = rig.mount("b", env=rig.proxy(hold) | {"LD_PRELOAD": str(shim)})
    may_fetch.clear()
    file, pool = os.open(b / "file", os.O_RDONLY), ThreadPoolExecutor(8)
    pool.submit(send, file)
    trigger.write_bytes(held.get(timeout=20)[-8:])
    time.sleep(0.1)
    may_fetch.set()
    deadline = time.monotonic() + 20
    while not rig.is_stopped("b"):
        assert time.monotonic() < deadline, "the file was not fetched"
        time.sleep(0.01)
    # The sentinel would be first in the queue for these pages, and nearly always drop them in time.
    sentinel = int(Path("/proc/{0}/task/{0}/children".format(rig.pids["b"])).read_text())
    os.kill(sentinel, signal.SIGSTOP)
    may_rewrite.set(), rewriter.join()
    assert rewriter.exitcode == 0
    late = [pool.submit(send, file) for _ in range(4)]
    time.sleep(0.3)
    rig.resume("b")
    rig.expect(all(it.result() == b"new" for it in late), "sendfile gave the old bytes")
    os.kill(sentinel, signal.SIGCONT)
