"""An outage fails the close at a generator's exit. A mount that starts afterwards swaps its directory for the old one, syncs both and removes the old. A crash during the upload leaves neither version.

Kind: lost-data
Promise: docs/semantics.md, "Every write that was accepted is either saved or reported as lost."
Cause: only a mount that has seen the outage asks the others for their kept writes (`may_others_keep_writes` in fs/src/context.rs).
Fix: have the steward tell newcomers of it. To have each of them ask would make its first rename wait for any stalled mount.
CONTROL=1 has no outage.
"""
import os
import subprocess
import sys

SIZE = 20 << 20
JOB = f"import os; os.write(os.open('next/file', os.O_WRONLY | os.O_CREAT), os.urandom({SIZE})); print(flush=True), input()"
SCRIPT = "mv live previous && mv next live && sync . live && rm -r previous && sync ."


def run(rig):
    rig.start(latency="5", store_flags=("--bandwidth-mb", "2"))
    b, a = rig.mount("b"), rig.mount("a")
    (b / "live").mkdir(), (b / "next").mkdir()
    (b / "live/file").write_text("old\n")
    job = subprocess.Popen([sys.executable, "-c", JOB], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert job.stdout.readline()
    rig.control(down=not os.environ.get("CONTROL"))
    job.communicate(b"\n")
    assert job.returncode == 0
    rig.control(down=False)
    script = subprocess.run(["bash", "-c", SCRIPT], cwd=rig.mount("newcomer"), check=False)
    rig.kill("a")
    sizes = {path.parent.name: path.stat().st_size for path in b.glob("*/file")}
    rig.expect({4, SIZE} & set(sizes.values()), f"the script exited with {script.returncode}, and after a crash the files' sizes are {sizes}")
