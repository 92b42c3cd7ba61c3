"""`tarn watch` outlasts daemons with `--restart` that are killed just after it has connected to them."""
import os
import signal
import subprocess
import time

from lost_extensions import kill_daemon

STOP_AFTER_CONNECTING = r"""
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int socket, const void *address, unsigned length) {
    static int count;
    int outcome = syscall(SYS_connect, socket, address, length);
    if (!outcome && (++count == 2 || count == 3)) raise(SIGSTOP);
    return outcome;
}
"""


def replace_daemon(rig):
    kill_daemon(rig)
    while (heir := int((rig.home / "a.pid").read_text() or rig.pids["a"])) == rig.pids["a"]:
        time.sleep(0.01)
    rig.pids["a"] = heir


def run(rig):
    rig.start(latency="2")
    point = rig.mount("a", "--restart")
    shim = rig.compile(STOP_AFTER_CONNECTING, "-shared", "-fPIC")
    watch = subprocess.Popen([rig.binary, "watch", point], stdout=subprocess.PIPE, text=True, env=rig.env | {"LD_PRELOAD": str(shim)})
    assert watch.stdout.readline() == "ready\n"
    replace_daemon(rig)
    for _ in range(2):
        os.waitid(os.P_PID, watch.pid, os.WSTOPPED)
        time.sleep(0.5)  # The heir takes the connection.
        replace_daemon(rig)
        watch.send_signal(signal.SIGCONT)
    rig.expect(watch.stdout.readline() == "rescan\n", "the watch has ended, though its mount has not")
