"""`job && publish` is in a run. The job fills its output through a mapping, and exits. The quota refuses those stores, so the run does not tell of them."""
import subprocess

SIZE = 8 << 20
JOB = f"""import mmap, os
os.ftruncate(file := os.open("result", os.O_RDWR | os.O_CREAT), {SIZE})
mmap.mmap(file, 0)[:] = b"x" * {SIZE}
os._exit(0)"""


def run(rig):
    rig.start("--quota", "4MB", latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    job = subprocess.Popen([rig.binary, "run", a, "--", "bash", "-c", """python3 -c "$0" && echo published; read go""", JOB],
                           cwd=a, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    told, zeros = job.stdout.readline(), (b / "result").read_bytes().count(0)
    job.communicate(b"\n", timeout=60)
    rig.expect(not told or not zeros, f"the run printed {told}, the result has {zeros} zeros, and the status is {job.returncode}")
