"""Idle mounts make no request, even under a run that prints, and looking at them wakes none. They wake to fresh answers."""
import os
import subprocess
import time

from sleepers import await_sleep, is_dormant, status

TIMEOUT = 200


def run(rig):
    rig.start("--read-only-keys", latency="5")
    requests = []

    def count(method, path, headers, forward):
        requests.append(f"{method} {path}")
        return forward()

    counted = rig.proxy(count)
    a, b = rig.mount("a", env=counted), rig.mount("b", env=counted)
    reader = rig.mount("reader", "--read-only", env=counted | {"AWS_ACCESS_KEY_ID": "reader"})
    shell = subprocess.Popen([rig.binary, "run", a, "--", "bash"], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=rig.env)

    def ask(command):
        print(f'echo "$({command})"', file=shell.stdin, flush=True)
        return shell.stdout.readline().strip()

    assert ask("echo old >file; git init -q; git add file; git status -s >/dev/null; git status -s") == "A  file"
    assert (b / "file").read_text() == (reader / "file").read_text() == "old\n"
    await_sleep(rig, a, b, reader)
    os.statvfs(b)
    rig.expect(status(rig, a)["steward"] is None, "the volume has a steward")
    requests.clear()
    assert ask("echo prompt") == "prompt"
    time.sleep(8)
    rig.expect(not requests, f"requests while idle: {requests}")

    (b / "file").write_text("new\n")
    (b / "built").mkdir()
    rig.tarn("rebuildable", b / "built", check=True)
    rig.expect(rig.umount("b").returncode == 0, "b could not be unmounted")
    rig.expect(status(rig, a)["rebuildable"] == ["built"], "the status is out of date")
    rig.expect(is_dormant(rig, a), "a was woken")
    rig.expect((reader / "file").read_text() == "new\n", "the read-only mount is out of date")
    rig.expect(ask("git status -s") == "AM file", "git missed the change")
    rig.expect(ask("echo more >>file; wc -l <file") == "2", "the run cannot write")
    shell.stdin.close()
    rig.expect(shell.wait() == 0, "the run failed")
