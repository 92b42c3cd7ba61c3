"""Another mount renames a running program while its own mount's daemon is paused. `/proc/PID/exe` gives the old path at once, since it asks the daemon nothing.

See journal/bugs/renamed-program-is-called-deleted.md.
"""
import os
import shutil
import signal
import subprocess


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    shutil.copy(shutil.which("cat"), a / "old")
    program = subprocess.Popen([b / "old"], stdin=subprocess.PIPE)
    os.kill(rig.pids["b"], signal.SIGSTOP)
    (a / "old").rename(a / "new")
    shown = os.path.basename(os.readlink(f"/proc/{program.pid}/exe"))
    os.kill(rig.pids["b"], signal.SIGCONT)
    rig.expect(shown == "new", f"the program's path is {shown!r}")
