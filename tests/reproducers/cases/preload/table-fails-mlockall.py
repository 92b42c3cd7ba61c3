"""A small program can lock all of its memory within the usual limit, even after a `stat`."""
from preloaded import expect_no_difference

PROGRAM = r"""
#include <sys/mman.h>
#include <sys/stat.h>
int main(void) { return stat(".", &(struct stat){0}) || mlockall(MCL_CURRENT) || stat(".", &(struct stat){0}); }
"""


def run(rig):
    rig.start()
    expect_no_difference(rig, rig.mount("a"), "prlimit", f"--memlock={8 << 20}", "setpriv", "--reuid=1000", rig.compile(PROGRAM))
