"""Another user cannot end a mount by telling its sentinel that the daemon has died.

Any process may send SIGCONT to another in its session, and with `rt_sigqueueinfo` it can choose what the signal gives as its sender.
"""
import ctypes
import time
from pathlib import Path

FORGE = r"""
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>
void forge(int receiver, int sender) {
    siginfo_t info = {.si_signo = SIGCONT, .si_code = SI_QUEUE};
    info.si_pid = sender;
    syscall(SYS_rt_sigqueueinfo, receiver, SIGCONT, &info);
}
"""


def run(rig):
    rig.start(latency="5")
    forge = ctypes.CDLL(rig.compile(FORGE, "-shared", "-fPIC")).forge
    a, daemon = rig.mount("a"), rig.pids["a"]
    sentinel = int(Path(f"/proc/{daemon}/task/{daemon}/children").read_text())
    rig.tenant(1234, lambda: forge(sentinel, daemon))
    time.sleep(1)
    try:
        (a / "file").write_bytes(b"still served")
    except OSError as error:
        rig.expect(False, f"after another user's signal, the mount gave: {error.strerror}")
