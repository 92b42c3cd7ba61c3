"""The command of a run or a batch has a process group of its own. A SIGKILL to the caller's group still ends it, and its children."""
import os
import select
import signal
import subprocess


def run(rig):
    rig.start(latency="2")
    mount = rig.mount("a")
    for kind in "run", "batch":
        job = subprocess.Popen([rig.binary, kind, ".", "--", "sh", "-c", "sleep 600 & echo $$ $!; wait"], cwd=mount, env=rig.env,
                               start_new_session=True, stdout=subprocess.PIPE)
        processes = [os.pidfd_open(int(pid)) for pid in job.stdout.readline().split()]
        assert len(processes) == 2
        os.killpg(job.pid, signal.SIGKILL)
        rig.expect(all(select.select([it], [], [], 30)[0] for it in processes), f"a program outlived the group of its {kind}")
