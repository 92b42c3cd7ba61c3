"""A program locks one file in order to guard others. Its mount stalls for over 30 s, and lapses, and another mount has the lock by then. The mount does
not rejoin by itself. After `tarn rejoin`, neither the program nor its children can change anything until it gives the lock up,
even by a call that the stall had held up. Other programs can.
"""
import contextlib
import fcntl
import subprocess
import time

SCRIPT = """
exec 9>>lock; flock 9; echo; read go
python3 -c '
import os
file = os.open("guarded", os.O_RDONLY); print(flush=True); input()
try: os.fchmod(file, 0o600)
except OSError: pass'
read go
echo stale > guarded; echo stale >> guarded; rm guarded; mv guarded moved; mkdir made
sh -c 'echo stale > guarded' 9>&-
echo; read go
exec 9>&-; echo free > after
"""


def run(rig):
    rig.start(latency="5")
    steward, zombie = rig.mount("steward"), rig.mount("zombie", "--rejoin")
    (steward / "guarded").write_text("old")
    program = subprocess.Popen(["bash", "-c", SCRIPT], cwd=zombie, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def step():
        program.stdin.write(b"\n")

    program.stdout.readline()
    step()
    program.stdout.readline()
    rig.pause("zombie")
    step()
    with open(steward / "lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        (steward / "guarded").write_text("new")
        mode = (steward / "guarded").stat().st_mode
        time.sleep(32)
        rig.resume("zombie")
        time.sleep(5)
        rig.expect(subprocess.run(["mkdir", zombie / "early"], check=False).returncode, "the mount has rejoined under a lost lock")
        rig.tarn("rejoin", zombie, check=True)
        deadline = time.monotonic() + 30
        while not (steward / "bystander").exists() and time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                (zombie / "bystander").write_text("text")
            time.sleep(0.1)
        rig.expect((steward / "bystander").exists(), "a program that had no lock cannot write")
        step()
        program.stdout.readline()
        names = sorted(path.name for path in steward.iterdir())
        if rig.expect(names == ["bystander", "guarded", "lock"], f"under a lost lock, the names became {names}"):
            rig.expect((steward / "guarded").read_text() == "new", "the file was written under a lost lock")
            rig.expect((steward / "guarded").stat().st_mode == mode, "a call that had been held up was made under a lost lock")
    program.communicate(b"\n")
    rig.expect(program.returncode == 0 and (steward / "after").exists(), "the program cannot write once it has given the lock up")
