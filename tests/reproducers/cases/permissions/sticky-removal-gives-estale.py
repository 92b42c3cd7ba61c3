"""A user with CAP_FOWNER can remove or move, in a sticky directory, what was theirs until another mount gave it away.

That holds at the first try, even for a caller whom the daemon may not trace.
"""
import os
import subprocess
import sys

WITH_FOWNER = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups", "--inh-caps=+fowner", "--ambient-caps=+fowner"]
MAKING = {"file": "open(path, 'w').close()", "directory": "os.mkdir(path)"}
CALLS = [("file", "os.unlink(path)"), ("directory", "os.rmdir(path)"), *((kind, "os.rename(path, path + '-moved')") for kind in MAKING)]


def succeeds(code, path):
    return subprocess.run([*WITH_FOWNER, sys.executable, "-c", f"import os, sys; path = sys.argv[1]; {code}", path]).returncode == 0


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.without_tracing())
    (a / "tmp").mkdir()
    for parent in ".", "tmp":
        (a / parent).chmod(0o1777)
        for number, (kind, call) in enumerate(CALLS):
            # The kernel's taking of the reply to a change of times is hard to prove, for a caller that cannot be traced.
            for is_dated in False, True:
                name = f"{parent}/{number}-{is_dated}"
                assert succeeds(MAKING[kind] + "; os.utime(path, (1, 1))" * is_dated, b / name)
                os.chown(a / name, 1001, 1001)
                rig.expect(succeeds(call, b / name), f"{call} failed on a {kind}")
