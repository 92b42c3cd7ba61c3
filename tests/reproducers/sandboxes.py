"""Runs a program under gVisor, with its default settings."""
import json
import subprocess


def start_sandbox(rig, name, mount, program, launcher=()):
    """Starts the Python `program` in `mount`. Its standard input and output are pipes of text."""
    root = rig.home / f"{name}.bundle/rootfs"
    root.mkdir(parents=True)
    for link in "bin", "lib", "lib64":
        (root / link).symlink_to(f"usr/{link}")
    binds = [{"destination": inside, "type": "bind", "source": str(outside), "options": ["rbind", access]}
             for inside, outside, access in [("/usr", "/usr", "ro"), ("/w", mount, "rw")]]
    (root.parent / "config.json").write_text(json.dumps({
        "ociVersion": "1.0.0", "root": {"path": "rootfs"}, "mounts": binds,
        "process": {"user": {"uid": 0, "gid": 0}, "args": ["/usr/bin/python3", "-uc", program], "env": ["PATH=/usr/bin"], "cwd": "/w"},
        "linux": {"namespaces": [{"type": kind} for kind in ("pid", "network", "ipc", "uts", "mount")]}}))
    runsc = ["runsc", "--root", rig.home / "runsc", "--network", "none", "--ignore-cgroups", "run", "--bundle", root.parent, name]
    return subprocess.Popen([*launcher, *runsc], cwd="/", env=rig.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
