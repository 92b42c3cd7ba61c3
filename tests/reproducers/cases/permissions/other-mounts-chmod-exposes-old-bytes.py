"""A private file's secret is overwritten by a program that keeps it open, and its owner then makes it public from another mount. Any user there reads the secret, and for good if the first mount dies.

Kind: security
Needs: plain use (for good only after one ordinary fault, a killed daemon)
Promise: 131, "A wider mode, new owner or capability never applies to a rewrite's old bytes." semantics.md also lists "another mount's
change to the file" among what commits it.
Cause: `Inodes::set_attributes` in crates/fs/src/attributes.rs asks `must_commit` only if the file is open on its own mount. It does not take
the file's write token, as a write or a truncation does, so the mount that has the rewrite staged is never asked to commit. Only read.
Fix: a change that grants anything takes the token first. `chown`, and `setcap` in crates/fs/src/xattr.rs, look the same.
Seen: 3 of 3 runs; the control, with the chmod on the writer's mount, held in 1 of 1. On ext4 the reader gets the new bytes.
"""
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
