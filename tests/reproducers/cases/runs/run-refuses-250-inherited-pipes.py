"""A run can inherit 250 pipes under a soft limit of 1,024 descriptors."""
import os
import subprocess


def run(rig):
    rig.start(latency="2")
    mount = rig.mount("a")
    pipes = [os.pipe()[1] for _ in range(50 if os.environ.get("CONTROL") else 250)]
    done = subprocess.run(["prlimit", "--nofile=1024:", rig.binary, "run", mount, "--", "true"],
                          check=False, pass_fds=pipes, capture_output=True, text=True, timeout=60)
    rig.expect(done.returncode == 0, done.stderr.strip())
