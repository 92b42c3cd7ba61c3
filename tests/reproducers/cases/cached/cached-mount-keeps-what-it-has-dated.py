"""The kernel of a cached mount comes to keep the attributes of files and directories whose times or modes were set there, as by `tar`."""
import subprocess

import cached

CHANGES = {
    "by-descriptor": "f = os.open(name, os.O_WRONLY | os.O_CREAT); os.write(f, b'bytes'); os.utime(f, (1, 1)); os.close(f)",
    "by-name": "open(name, 'w').close(); os.chmod(name, 0o700)",
    "directory": "os.mkdir(name); os.utime(name, (1, 1))",
}


def run(rig):
    rig.start()
    root = cached.mount(rig, "a")
    for name, change in CHANGES.items():
        subprocess.run(["python3", "-c", f"import os; name = {name!r}; {change}"], cwd=root, check=True)
        cached.expect_kept(rig, "a", root / name)
