"""While root restores a path in a user's workspace, that user's `git add -A` fails. If the user restores, it stages the restore's own names.

Kind: broken-promise
Cause: crates/volume/src/restore/scratch.rs makes `.tarn-restore-*.lock` and its directory beside the path, for their maker alone.
Fix: put them where a merge does (volume/src/merge/home.rs). The spare names of the copy and of what it replaces would still show.
"""
import os
import subprocess

AS_USER = ("setpriv", "--reuid=1000", "--regid=1000", "--clear-groups")


def shell(directory, script):
    return subprocess.run([*AS_USER, "sh", "-ec", script], cwd=directory, env={"PATH": os.environ["PATH"]}, capture_output=True, text=True, check=False)


def run(rig):
    rig.start(latency="1-3")
    workspace, added = rig.mount("workspace"), []
    os.chown(workspace, 1000, 1000)
    shell(workspace, "git init -q; echo old >source; sync .").check_returncode()
    rig.tarn("snapshot", rig.url, "good", check=True)

    def add_meanwhile(method, path, headers, forward):
        if not added and any(workspace.glob(".tarn-restore-*")):
            added.append(shell(workspace, "git add -A; git ls-files"))
        return forward()

    rig.tarn("restore", workspace / "source", "--from", "good", "--replace", check=True, env=rig.proxy(add_meanwhile))
    rig.expect(added[0].stdout == "source\n", f"git staged {added[0].stdout.split()}, and said: {' '.join(added[0].stderr.split())}")
