"""If something is mounted over a dead mount just as `tarn umount` removes that, the command does not succeed and leave the dead one there."""
import os
import signal
import subprocess
import time
from pathlib import Path

from rig import sh

# Stands for a command that loses its processor just before the call.
STALL = r"""
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **words) {
    struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_umount2, 0, 1),
                                  BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    int listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &(struct sock_fprog){4, rules});
    if (fork()) return execv(words[1], words + 1);
    for (int calls = 0;; calls++) {
        struct seccomp_notif call = {0};
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call)) return 0;
        if (!calls) puts("stalled"), fflush(stdout), getchar();
        ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &(struct seccomp_notif_resp){.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE});
    }
}
"""


def run(rig):
    rig.start(latency="0")
    stall, a = rig.compile(STALL), rig.mount("a")
    os.kill(rig.pids["a"], signal.SIGKILL)
    while os.access(a, os.R_OK):
        time.sleep(0.05)
    command = subprocess.Popen([stall, rig.binary, "umount", a], stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=rig.env)
    assert command.stdout.readline() == b"stalled\n"
    if not os.environ.get("CONTROL"):
        sh("mount", "--no-canonicalize", "-t", "tmpfs", "cover", a)
    command.stdin.close()
    status = command.wait(30)
    left = [line.split()[0] for line in Path("/proc/self/mounts").read_text().splitlines() if f" {a} " in line]
    rig.expect(rig.url not in left, f"the command gave {status}, and left {left}")
