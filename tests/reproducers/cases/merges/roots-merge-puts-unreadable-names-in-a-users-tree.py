"""While root merges into a user's workspace, that user's `git add -A` works, and stages nothing of the merge's.

Kind: broken-promise
"""
import os
import subprocess
import threading

FORK = "s3://b/fork"
AS_USER = ("setpriv", "--reuid=1000", "--regid=1000", "--clear-groups")


def shell(directory, script):
    return subprocess.run([*AS_USER, "sh", "-ec", script], cwd=directory, env={"PATH": os.environ["PATH"]}, capture_output=True, text=True, check=False)


def run(rig):
    rig.start(latency="1-3")
    workspace = rig.mount("workspace")
    os.chown(workspace, 1000, 1000)
    shell(workspace, "git init -q; echo old >source").check_returncode()
    rig.tarn("fork", rig.url, FORK, check=True)
    shell(rig.mount("fork", url=FORK), "echo new >source").check_returncode()
    rig.umount("fork")

    is_held, may_go_on = threading.Event(), threading.Event()

    def hold_record(method, path, headers, forward):
        if method == "PUT" and "/merge/" in path:
            is_held.set(), may_go_on.wait()
        return forward()

    merge = subprocess.Popen([rig.binary, "merge", FORK, workspace], env=rig.env | rig.proxy(hold_record))
    assert is_held.wait(60)
    if "CONTROL" in os.environ:
        may_go_on.set(), merge.wait()
    added = shell(workspace, "echo mine >notes; git add -A; git ls-files")
    may_go_on.set()
    assert merge.wait() == 0
    rig.expect(added.stdout.split() == ["notes", "source"], f"git staged {added.stdout.split()}, and said: {' '.join(added.stderr.split())}")
