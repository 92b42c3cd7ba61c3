"""`timeout -s KILL` kills its child, and then its group. That ends the command of a batch, and its children.

So does a fatal signal to the group which a batch does not pass on. If only `tarn batch` is killed, its command goes on.
"""
import os
import select
import signal
import subprocess


def run(rig):
    rig.start(latency="2")
    mount = rig.mount("a")
    for is_killed_first, number in (True, signal.SIGKILL), (True, signal.SIGTERM), (False, signal.SIGXCPU):
        job = subprocess.Popen([rig.binary, "batch", ".", "--", "sh", "-c", "sleep 600 & echo $$ $!; wait"], cwd=mount, env=rig.env,
                               start_new_session=True, stdout=subprocess.PIPE)
        processes = [os.pidfd_open(int(pid)) for pid in job.stdout.readline().split()]
        assert len(processes) == 2
        if is_killed_first:
            job.kill()
            rig.expect(not select.select(processes, [], [], 1)[0], "a program died with the wrapper alone")
        os.killpg(job.pid, number)
        rig.expect(all(select.select([it], [], [], 10)[0] for it in processes), f"a program outlived {number.name} to the group")
