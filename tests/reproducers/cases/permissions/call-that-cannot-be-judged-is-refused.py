"""A daemon whose /proc is another pid namespace's still serves the callers in its own, and refuses only what rests on rights that it cannot see.

Such a call fails with the error of a missing right and changes nothing. It never gives ESTALE, and a caller without the right gains nothing.
"""
import os
import subprocess

USER = ["setpriv", "--reuid=1000", "--regid=1000", "--groups=500"]
WITH_FOWNER = [*USER, "--inh-caps=+fowner", "--ambient-caps=+fowner"]


def run(rig):
    rig.start(latency="5")
    container = rig.container()
    there, here = rig.mount("there"), rig.mount("here", prefix=container)
    for name, owner, mode in ("team", 0, 0o770), ("team/inner", 1001, 0o770), ("team/other", 0, 0o770), ("tmp", 1002, 0o1777):
        (there / name).mkdir()
        os.chown(there / name, owner, 500)
        (there / name).chmod(mode)
    (there / "tmp/theirs").touch()
    os.chown(there / "tmp/theirs", 1001, 1001)
    for caller, command, complaint in [
        (USER, "echo text > team/draft && mv team/draft team/other/file && touch tmp/own && rm tmp/own", ""),
        (USER, "rm -f tmp/theirs", "Operation not permitted"),
        (WITH_FOWNER, "rm -f tmp/theirs", "Operation not permitted"),
        (USER, "mv team/inner team/other", "Permission denied"),
        ([], "mv team/inner team/other && rm tmp/theirs", ""),
    ]:
        done = subprocess.run([*container, *caller, "sh", "-c", command], cwd=here, capture_output=True, text=True, check=False)
        rig.expect(done.stderr.rpartition(": ")[2].strip() == complaint, f"{command}: {done.stderr.strip() or 'it succeeded'}")
    rig.expect(sorted(os.listdir(there / "team/other")) == ["file", "inner"], "the calls that were allowed have not been made")
