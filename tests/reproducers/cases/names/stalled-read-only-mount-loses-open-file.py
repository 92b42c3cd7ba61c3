"""A file is open on a mount with read-only keys, which has no steward, and stalls. A writer comes, removes the file and compacts. The file is then unreadable.

Cause: such a mount can make itself known only by joining the steward, which does not know that there is anybody to wait for.
Fix: a longer wait for such mounts would cover a longer stall, and delay every `tarn gc` by as much (journal/bugs/read-only-open-file-reclaimed.md).
"""
import os
import subprocess

CONTENT = os.urandom(6 << 20)


def run(rig):
    rig.start("--read-only-keys", "--keep", "off", latency="5")
    (rig.mount("writer") / "f").write_bytes(CONTENT)
    rig.umount("writer")
    reader = rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    program = subprocess.Popen(["sh", "-c", 'exec 3<"$0"; echo; read go; exec cat <&3', reader / "f"],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    program.stdout.read(1)
    rig.pause("reader")
    (rig.mount("writer") / "f").unlink()
    rig.umount("writer")
    rig.tarn("gc", rig.url, check=True)
    rig.resume("reader")
    output, error = program.communicate(b"\n")
    rig.expect(output == CONTENT, f"the open file gave: {error.decode().strip()}")
