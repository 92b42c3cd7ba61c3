"""Several runs that start and end together on one terminal, or end in any order, leave its modes exactly as they were."""
import itertools
import os
import pty
import subprocess
import termios


def run(rig):
    rig.start()
    mount = rig.mount("a")
    usual = termios.tcgetattr(pty.openpty()[1])
    for times in [*itertools.permutations(["0.1", "0.4", "0.7"]), *[["0"] * 6] * 15]:
        script, terminal = pty.fork()
        if not script:
            runs = [subprocess.Popen([rig.binary, "run", mount, "--", "sleep", each], env=rig.env) for each in times]
            os._exit(sum(each.wait() != 0 for each in runs))
        assert os.waitpid(script, 0)[1] == 0
        rig.expect(termios.tcgetattr(terminal) == usual, f"runs that slept for {times} changed the terminal's modes")
