"""A user's `tarn restore --replace` of a whole mount replaces every name or none, even beside a read-only directory."""
import os
import shutil
import subprocess

USER = ("setpriv", "--reuid=1000", "--regid=1000", "--clear-groups")


def run(rig):
    rig.start("--owner", "1000:1000", latency="1-3")
    a = rig.mount("a")
    mode = 755 if os.environ.get("CONTROL") else 555
    subprocess.run([*USER, "sh", "-ec", f"cd {a}; echo old > a; echo old > z; mkdir m; echo old > m/f; chmod {mode} m"], check=True)
    rig.tarn("snapshot", rig.url, "old", check=True)
    subprocess.run([*USER, "sh", "-ec", f"cd {a}; echo new > a; echo new > z"], check=True)
    binary = shutil.copy(rig.binary, rig.home / "tarn")  # Where that user can run it.
    done = subprocess.run([*USER, binary, "restore", a, "--from", "old", "--replace"], env=rig.env | {"HOME": "/nonexistent"}, capture_output=True, text=True, check=False)
    found = [(a / name).read_text().strip() for name in "az"]
    print(done, found)
    assert done.returncode == 0 or not os.environ.get("CONTROL")
    rig.expect(found == ["new" if done.returncode else "old"] * 2, f"the restore said {done.stderr.strip()!r}, and left a {found[0]} and z {found[1]}")
