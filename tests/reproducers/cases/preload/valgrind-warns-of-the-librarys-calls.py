"""Valgrind, which warns of each system call that it does not know, prints nothing more for the library."""
from preloaded import expect_no_difference


def run(rig):
    rig.start()
    expect_no_difference(rig, rig.mount("a"), "valgrind", "--quiet", "--tool=none", "stat", "--format=%i", ".")
