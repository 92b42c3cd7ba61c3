"""`tarn run` is killed during `command > file`. The file is left empty or half written, as on a disk, though other rewrites are thrown away.

Cause: the shell closes its first descriptor after `dup2`, and that close commits the truncation. So `take_back_rewrite` (fs/src/commit.rs) finds none.
Fix: keep a bare truncation staged over a member's close that is not the file's last. CONTROL=1 has `tee` open the file.
"""
import os
import select
import subprocess
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "saved").write_text("whole")
    script = f"(echo ha; echo $$ >&2; sleep 99) | {'tee saved >/dev/null' if os.environ.get('CONTROL') else 'cat > saved'}"
    job = subprocess.Popen([rig.binary, "run", a, "--", "sh", "-c", script], cwd=a, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE)
    ended = os.pidfd_open(int(job.stderr.readline()))
    time.sleep(0.5)
    job.kill()
    assert select.select([ended], [], [], 60)[0]
    found = [(mount / "saved").read_text() for mount in (a, b)]
    rig.expect(found == ["whole"] * 2, f"the kill left {found}")
