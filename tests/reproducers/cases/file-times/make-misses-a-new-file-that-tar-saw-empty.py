"""`make` builds an archive again that has a new file as empty, once the job that wrote the file on another mount has closed it.

`tar` does not open a file whose size is 0. The control builds with `cat`, which does.
"""
import subprocess
import sys
import time

JOB = "import sys; file = open(sys.argv[1], 'wb', 0); file.write(b'results'); print(flush=True); sys.stdin.read(); file.close()"


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    (a / "Makefile").write_text("%.cat: %\n\tcat $< > $@\n%.tar: %\n\ttar cf $@ $<\n")
    for source, target in ("control", "control.cat"), ("data", "data.tar"):
        job = subprocess.Popen([sys.executable, "-c", JOB, a / source], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        job.stdout.readline()
        subprocess.run(["make", "-C", b, target], check=True)
        time.sleep(0.1)
        job.communicate()
        subprocess.run(["make", "-C", b, target], check=True)
        is_current = b"results" in (b / target).read_bytes()
        assert is_current or source == "data", "the control failed"
        rig.expect(is_current, "make took an archive that lacks the file's bytes for up to date")
