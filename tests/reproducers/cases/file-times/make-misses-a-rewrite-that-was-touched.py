"""If another program touches a file between a rewrite's last write and its close, `make` still builds again what another mount built from the old bytes meanwhile.

The control leaves the `touch` out.
"""
import subprocess
import sys
import time

JOB = "import sys; file = open(sys.argv[1], 'wb', 0); file.write(b'new'); print(flush=True); sys.stdin.read(); file.close()"


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    (a / "Makefile").write_text("%.out: %\n\tcat $< > $@\n")
    for source in "control", "touched":
        (a / source).write_bytes(b"old")
        job = subprocess.Popen([sys.executable, "-c", JOB, a / source], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        job.stdout.readline()
        if source == "touched":
            subprocess.run(["touch", a / source], check=True)
        subprocess.run(["make", "-C", b, f"{source}.out"], check=True)
        time.sleep(0.1)
        job.communicate()
        subprocess.run(["make", "-C", b, f"{source}.out"], check=True)
        is_current = (b / f"{source}.out").read_bytes() == (b / source).read_bytes()
        assert is_current or source == "touched", "the control failed"
        rig.expect(is_current, "make took an output of the old bytes for up to date")
