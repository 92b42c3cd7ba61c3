"""`fsetxattr` succeeds after another mount's change, even if the thread that last set the file's mode here has computed ever since."""
import os
import subprocess

SPINNER = r"""
#include <sys/stat.h>
#include <unistd.h>
int main(void) { fchmod(0, 0640), write(1, "\n", 1); for (;;); }
"""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    program, file = rig.compile(SPINNER, "-w"), os.open(a / "file", os.O_WRONLY | os.O_CREAT)
    spinner = subprocess.Popen([program], stdin=file, stdout=subprocess.PIPE)
    spinner.stdout.readline()
    os.chmod(b / "file", 0o600)
    try:
        os.setxattr(file, "user.name", b"value")
    except OSError as error:
        rig.expect(False, f"fsetxattr failed: {error.strerror}")
    spinner.kill()
