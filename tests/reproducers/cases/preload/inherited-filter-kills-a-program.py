"""A sandbox whose filter kills for any system call newer than itself does no harm, whether it is inside a run or around one."""
from preloaded import expect_no_difference

SANDBOX = r"""
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <unistd.h>
int main(int count, char **words) {
    struct sock_filter filter[] = {BPF_STMT(BPF_LD | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JGE, FIRST_UNKNOWN, 0, 1),
                                   BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, filter}) || execvp(words[1], words + 1);
}
"""
HAS_TABLE = "import os; os.stat('file'); print('tarn-table' in open('/proc/self/maps').read())"


def run(rig):
    rig.start()
    mount = rig.mount("a")
    (mount / "file").touch()
    old, new = (rig.compile(SANDBOX, "-static", f"-DFIRST_UNKNOWN={number}") for number in (457, 1000))
    expect_no_difference(rig, mount, old, "stat", "file")
    expect_no_difference(rig, mount, "stat", "file", prefix=[old])
    for launcher in "preload", "run":
        said = rig.tarn(launcher, mount, "--", "env", "-C", mount, "python3", "-c", HAS_TABLE, prefix=[new]).stdout
        rig.expect(said == "True\n", f"a harmless filter around tarn {launcher} cost it the table")
