"""A run of the last release has left a server behind, and its pid passes to a shell that starts a new run. That outlives the old one.

LAST_TARN names that release's program. The pid is asked for here, as a busy machine comes round to it. CONTROL=1 takes another.
"""
import os
import signal
import subprocess
import time

WITH_ID = """
#include <linux/sched.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char **words) {
    int id = atoi(words[1]);
    struct clone_args with_id = {.exit_signal = SIGCHLD, .set_tid = (size_t)&id, .set_tid_size = 1};
    int status, child = syscall(SYS_clone3, &with_id, sizeof with_id);
    return child ? (waitpid(child, &status, 0) == child ? WEXITSTATUS(status) : 99) : execvp(words[2], words + 2);
}
"""


def run(rig):
    new, rig.binary = rig.binary, os.environ["LAST_TARN"]
    rig.start(latency="5")
    a = rig.mount("a")
    old = subprocess.Popen([rig.binary, "run", a, "--", "sh", "-c", "sleep 99 >/dev/null & echo $!"], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    server, rig.binary = int(old.stdout.readline()), new
    assert old.wait(60) == 0
    rig.tarn("upgrade", a, check=True)
    wanted = old.pid + 5000 * bool(os.environ.get("CONTROL"))
    shell = subprocess.Popen([rig.compile(WITH_ID), str(wanted), "sh", "-c", f"{new} run {a} -- sh -c 'echo; read end'; exit $?"],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert shell.stdout.readline()
    os.kill(server, signal.SIGTERM)
    time.sleep(2)
    said = shell.communicate("\n", timeout=60)[1]
    rig.expect(shell.returncode == 0, f"the unrelated run gave {shell.returncode}: {said.strip()}")
