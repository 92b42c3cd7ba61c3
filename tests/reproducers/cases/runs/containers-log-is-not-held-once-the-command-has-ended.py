"""What a program logs to /proc/1/fd/1 after its run's command has ended tells of no close that a crash could take back."""
import os
import select
import subprocess


def run(rig):
    rig.start(latency="5")
    mount, last = rig.mount("a"), "wait" if os.environ.get("CONTROL") else "true"
    script = f"echo ready; read line; (echo work > closed && sleep 0.5 && echo saved > /proc/1/fd/1) & sleep 0.2; {last}"
    job = subprocess.Popen(["unshare", "--pid", "--fork", "--mount-proc", rig.binary, "run", ".", "--", "sh", "-c", script],
                           cwd=mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    job.stdout.readline()
    rig.control(down=True)
    job.stdin.write(b"\n")
    was_told = select.select([job.stdout], [], [], 2)[0] and job.stdout.readline() == b"saved\n"
    rig.kill("a")
    rig.control(down=False)
    rig.expect(not was_told or (rig.mount("b") / "closed").exists(), "the container's log told of a close that the crash then lost")
