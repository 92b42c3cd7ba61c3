"""A kill loses the log of a run's background job, which exits while another member rewrites a saved file. That file is old or new, and not empty."""
import subprocess
import time

from lost_extensions import kill_daemon

LOGGER = "import os, sys, time; print('log'); print(file=sys.stderr)\nwhile not os.path.exists(sys.argv[1]): time.sleep(0.05)"
REWRITER = "import sys, time\nwith open('data', 'w') as file: open(sys.argv[1], 'w').close(); time.sleep(2); file.write('new')"
SCRIPT = """python3 -uc "$0" "$2" >log & read go; python3 -c "$1" "$2"; wait"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (a / "data").write_text("old")
    job = subprocess.Popen([rig.binary, "run", a, "--", "bash", "-c", SCRIPT, LOGGER, REWRITER, rig.home / "flag"],
                           cwd=a, bufsize=0, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    job.stderr.readline()
    kill_daemon(rig)
    job.communicate(b"\n", timeout=60)
    time.sleep(1)
    found = (b / "data").read_text()
    rig.expect(found in ("old", "new"), f"the run exited with {job.returncode}, and the saved file now holds {found!r}")
