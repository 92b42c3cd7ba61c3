"""A program finds a directory and then computes without pause. Another mount moves that, removes it and makes another in its place.
Paths through the new parent still work, once a program inside the old directory has had it follow."""
import os
import subprocess
import time

SPINNER = r"""
#include <fcntl.h>
int main(int count, char **arguments) { open(arguments[1], O_PATH); for (;;); }
"""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "old/work").mkdir(parents=True), (a / "new").mkdir()
    inside, program = os.open(b / "old/work", os.O_PATH), rig.compile(SPINNER)
    spinner = subprocess.Popen([program, b / "old/work"])
    try:
        time.sleep(2)
        (a / "old/work").rename(a / "new/work"), (a / "new/work").rmdir(), (a / "new/work").mkdir()
        os.fstat(inside)
        (a / "new/other").mkdir()
        os.listdir(b / "new")
    except OSError as error:
        rig.expect(False, f"a valid path gave `{error.strerror}`")
    finally:
        spinner.kill()
