"""What a `fuseblk` mount gains and costs (journal/syncfs.md). Run it as a case: tests/reproducers/run --keep TARN THIS-FILE."""
import ctypes
import errno
import mmap
import os
import statistics
import subprocess
import threading
import time

BLOCK = {"TARN_FUSEBLK": "1"}
libc = ctypes.CDLL(None, use_errno=True)


def seconds(work):
    began = time.monotonic()
    work()
    return time.monotonic() - began


def syncfs(descriptor):
    return errno.errorcode[ctypes.get_errno()] if libc.syncfs(descriptor) else 0


def saves(rig, b, name, env):
    a = rig.mount(name, "--async-close", env=env)
    (b / name).mkdir()
    for kind in "written", "mapped", "rewritten":
        (b / name / kind).write_bytes(b"old")
    files = [os.open(a / name / f"new-{number}", os.O_WRONLY | os.O_CREAT) for number in range(600)]
    files += [os.open(a / name / "written", os.O_WRONLY), os.open(a / name / "rewritten", os.O_WRONLY | os.O_TRUNC)]
    for file in files:
        os.write(file, b"new")
    mapped = mmap.mmap(os.open(a / name / "mapped", os.O_RDWR), 0)
    mapped[:] = b"new"
    (a / name / "deferred").write_bytes(b"new")
    root = os.open(a, os.O_RDONLY)
    outcome = []
    took = seconds(lambda: outcome.append(syncfs(root)))
    rig.kill(name)
    saved = sum(path.read_bytes() == b"new" for path in (b / name).iterdir())
    print(f"{name}: syncfs gave {outcome[0]} in {took:.3f} s, and {saved} of 604 files outlived a kill")


def costs(rig, name, env):
    mounts, unmounts = [], []
    for _ in range(7):
        mounts.append(seconds(lambda: rig.mount(name, env=env)))
        unmounts.append(seconds(lambda: rig.tarn("umount", rig.home / name, check=True)))
    print(f"{name}: median mount {statistics.median(mounts):.3f} s, umount {statistics.median(unmounts):.3f} s")
    a = rig.mount(name, env=env)
    device = os.stat(a).st_dev
    listed = subprocess.run(["findmnt", "-nro", "FSTYPE,SOURCE", a], capture_output=True, text=True, check=True).stdout.strip()
    print(f"{name}: {listed}, device {os.major(device)}:{os.minor(device)}")
    root = os.open(a, os.O_RDONLY)
    for label, call in ("syncfs", lambda: syncfs(root)), ("umount -l", lambda: libc.umount2(bytes(a), 2)):
        rig.pause(name)
        resume = threading.Timer(2, rig.resume, [name])
        resume.start()
        print(f"{name}: with the daemon paused for 2 s, {label} took {seconds(call):.3f} s")
        resume.join()
        if label == "syncfs":
            os.close(root)
            time.sleep(3)


def reports_a_loss(rig):
    rig.tarn("create", "s3://b/small", "--quota", "4MiB", check=True)
    a = rig.mount("small", url="s3://b/small", env=BLOCK)
    file = os.open(a / "sparse", os.O_RDWR | os.O_CREAT)
    os.ftruncate(file, 16 << 20)
    mapped = mmap.mmap(file, 0)
    mapped[:] = os.urandom(16 << 20)
    print(f"with stores that the quota refuses, syncfs gave {syncfs(file)}, and then fsync gave {libc.fsync(file)}")


def run(rig):
    rig.start()
    b = rig.mount("b")
    reports_a_loss(rig)
    for name, env in ("fuse", {}), ("fuseblk", BLOCK):
        costs(rig, f"{name}-costs", env)
    for name, env in ("fuse", {}), ("fuseblk", BLOCK):
        saves(rig, b, name, env)
