"""A full quota loses the stores of a program in a run, which then starts a child. It still hears of the loss from its fsync, and can save again."""
import subprocess

JOB = """
import ctypes, mmap, os, subprocess
os.ftruncate(file := os.open("result", os.O_RDWR | os.O_CREAT), 2 << 20), os.fsync(file)
(pages := mmap.mmap(file, 0)).write(b"work" * (1 << 19))
wait_and_write, nothing = 7, ctypes.c_int64(0)
ctypes.CDLL(None).sync_file_range(file, nothing, nothing, wait_and_write)
subprocess.run(["true"])
try:
    os.fsync(file)
except OSError:
    with open("result", "w") as again:
        again.write("work")
print("saved", flush=True), input()
"""


def run(rig):
    rig.start("--quota", "1MB", latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    job = subprocess.Popen([rig.binary, "run", a, "--", "python3", "-c", JOB], cwd=a, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    told, found = job.stdout.readline(), (b / "result").read_text()
    rig.expect(told and found == "work", f"the run printed {told}, and the result is {found!r}")
