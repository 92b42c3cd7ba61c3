"""A program in a run hears that a full quota has lost its stores, and saves the file again. Its exit does not end the run, even after an upgrade."""
import subprocess

JOB = """
import ctypes, mmap, os
os.ftruncate(file := os.open("result", os.O_RDWR | os.O_CREAT), 2 << 20), os.fsync(file)
(pages := mmap.mmap(file, 0)).write(b"work" * (1 << 19))
wait_and_write, nothing = 7, ctypes.c_int64(0)
ctypes.CDLL(None).sync_file_range(file, nothing, nothing, wait_and_write)
try:
    os.fsync(file)
except OSError:
    with open("result", "w") as again:
        again.write("work")
else:
    raise SystemExit("nothing was lost")
print("saved", flush=True), input()
"""


def run(rig):
    rig.start("--quota", "1MB", latency="5")
    a = rig.mount("a")
    job = subprocess.Popen([rig.binary, "run", a, "--", "bash", "-c", """python3 -c "$0"; sleep 1; echo next; read go""", JOB],
                           cwd=a, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert job.stdout.readline() == b"saved\n"
    rig.tarn("upgrade", a, check=True)
    job.stdin.write(b"\n")
    rig.expect(job.stdout.readline() == b"next\n", "the run was ended at the exit of a program that had heard of its loss, and mended it")
