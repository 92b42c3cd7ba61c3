"""The daemon remembers who is in a run. A program outside that is given the id of a member which has ended must still wait for its closes.

The control is that member, whose close returns while the store is down.
"""
import subprocess

WRITER = r"""
#include <fcntl.h>
#include <linux/sched.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char **words) {
    pid_t id = 30000;
    struct clone_args with_id = {.exit_signal = SIGCHLD, .set_tid = (size_t)&id, .set_tid_size = 1};
    int status, child = syscall(SYS_clone3, &with_id, sizeof with_id);
    if (child == 0) {
        int file = open(words[1], O_WRONLY);
        _exit(file < 0 || write(file, "x", 1) != 1 || close(file));
    }
    return child != id || wait(&status) != id || status != 0;
}
"""


def run(rig):
    rig.start(latency="5")
    a, writer = rig.mount("a"), rig.compile(WRITER)
    for name in "inside", "outside":
        (a / name).write_text("old")
    script = f"echo; read go; {writer} {a}/inside && echo > {rig.home}/closed; read end"
    subprocess.run(["mkfifo", rig.home / "closed"], check=True)
    member = subprocess.Popen([rig.binary, "run", a, "--", "sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    member.stdout.readline()
    rig.control(down=True)
    member.stdin.write(b"\n")
    (rig.home / "closed").read_text()

    outsider = subprocess.Popen([writer, a / "outside"])
    try:
        rig.expect(False, f"the outsider ended with {outsider.wait(2)} while the store was down")
    except subprocess.TimeoutExpired:
        pass
    rig.control(down=False)
    member.stdin.write(b"\n")
    assert (outsider.wait(60), member.wait(60)) == (0, 0)
