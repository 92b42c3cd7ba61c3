"""A secret that a program has overwritten, and whose file it keeps open, is not shown by a `chmod` on another mount."""
import os
import subprocess
import time

WRITER = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC), b'redacted'); print(flush=True); input()"


def as_user(number):
    return {"user": number, "group": number, "extra_groups": [], "env": {"PATH": os.defpath}, "cwd": "/"}


def run(rig):
    rig.start("--owner", "1000:1000")
    a, b = rig.mount("a"), rig.mount("b")
    subprocess.run(["sh", "-c", 'umask 77; printf secret >"$0"', a / "file"], check=True, **as_user(1000))

    def stranger_reads():
        return subprocess.run(["cat", b / "file"], capture_output=True, **as_user(2000), check=False).stdout

    assert stranger_reads() == b""
    writer = subprocess.Popen(["python3", "-c", WRITER, a / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, **as_user(1000))
    assert writer.stdout.readline()
    time.sleep(3)
    subprocess.run(["chmod", "644", (a if os.environ.get("CONTROL") else b) / "file"], check=True, **as_user(1000))
    rig.expect(stranger_reads() != b"secret", "another user read the bytes that were overwritten 3 s before the chmod")
    time.sleep(3)
    rig.kill("a")
    rig.expect(stranger_reads() != b"secret", "they still can after the writer's daemon is killed")
