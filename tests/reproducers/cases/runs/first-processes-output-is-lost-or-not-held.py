"""In a container whose first process is `tarn run`, what a job logs to /proc/1/fd/1 or /proc/1/fd/2 arrives, and is held like its own output."""
import os
import select
import subprocess


def run(rig):
    rig.start()
    mount, process = rig.mount("a"), "self" if os.environ.get("CONTROL") == "1" else "1"
    script = f"echo begun > /proc/{process}/fd/1; echo ready; read line; echo work > closed && echo saved > /proc/{process}/fd/2; sleep 60"
    job = subprocess.Popen(["unshare", "--pid", "--fork", "--mount-proc", rig.binary, "run", ".", "--", "sh", "-c", script],
                           cwd=mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    rig.expect(job.stdout.readline() == b"begun\n", "a line for the container's standard output vanished")
    rig.control(down=True)
    job.stdin.write(b"\n")
    was_told = select.select([job.stderr], [], [], 1)[0] and job.stderr.readline() == b"saved\n"
    rig.kill("a")
    rig.control(down=False)
    rig.expect(not was_told or (rig.mount("b") / "closed").exists(), "its standard error told of a close that the crash then lost")
