"""A script fills a new directory and swaps it for the old one. An outage fails the close at its generator's exit. The old file or the new one is left."""
import subprocess
import time

SIZE = 40 << 20
JOB = f"import os; input(); os.write(1, os.urandom({SIZE}))"
SCRIPT = """mkdir next && python3 -c "$0" >next/file && mv live previous && mv next live && sync . live && rm -r previous && sync ."""


def run(rig):
    rig.start(store_flags=("--bandwidth-mb", "10"))
    b, a = rig.mount("b"), rig.mount("a")
    (a / "live").mkdir()
    (a / "live/file").write_text("old\n")
    job = subprocess.Popen(["bash", "-c", SCRIPT, JOB], cwd=a, bufsize=0, stdin=subprocess.PIPE)
    time.sleep(2)
    job.stdin.write(b"\n")
    rig.control(down=True)
    time.sleep(47)
    rig.control(down=False)
    job.wait(60)

    def look(when):
        sizes = {path.parent.name: path.stat().st_size for path in b.glob("*/file")}
        rig.expect({4, SIZE} & set(sizes.values()), f"the script exited with {job.returncode}, and {when} the files' sizes are {sizes}")

    look("just then")
    rig.kill("a")
    time.sleep(3)
    look("after a crash")
