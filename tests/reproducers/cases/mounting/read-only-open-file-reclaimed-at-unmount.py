"""A file that is open on a mount with read-only keys stays readable when the only writer removes it, and compacts the volume as it unmounts.
That holds whether the writer was there at the open, or only comes for a moment.
"""
import os
import subprocess

CONTENT = os.urandom(40 << 20)


def run(rig):
    rig.start("--read-only-keys", "--keep", "off", latency="5")
    reader = rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    for has_steward in True, False:
        writer = rig.mount("writer")
        (writer / "f").write_bytes(CONTENT)
        rig.umount("writer")
        if has_steward:
            rig.mount("writer")
        program = subprocess.Popen(["sh", "-c", 'exec 3<"$0"; echo; read go; exec cat <&3', reader / "f"],
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        program.stdout.read(1)
        if not has_steward:
            rig.mount("writer")
        (writer / "f").unlink()
        assert rig.umount("writer").returncode == 0
        output, error = program.communicate(b"\n")
        rig.expect(output == CONTENT, f"a file that was opened {'with' if has_steward else 'without'} a steward gave: {error.decode().strip()}")
