"""An outsider learns of a run's close before it is durable, through a mapped file of the volume that the run has inherited, as by `9<>file`.

Kind: broken-promise
Needs: an outage of the store, to show it; a crash then loses the close. The outsider is on the same mount
Promise: 142, and gate/README.md: every close waits if an outsider "has the same file open as a member, and it may be mapped for writing".
Cause: `Openers::count` in fs/src/openers.rs counts a handle for whoever opened it. An inherited one is an outsider's, so the file is not
    among `shared_files`, which is all that `may_share_pages` looks at. Read.
Fix: count a handle for the members too if a run inherits it, or once a member uses it.
Seen: 3 of 3 runs; the control, in which the member opens the file itself, held in 1 of 1.
"""
import os

from leaks import expect_held


def run(rig):
    rig.start()
    (rig.mount("a") / "file").write_text("0")
    file = "os.open('../file', os.O_RDWR)" if os.environ.get("CONTROL") == "1" else "9"
    expect_held(rig, "a mapping", prefix=["sh", "-c", 'exec "$@" 9<>../file', "-"],
                inside=f"pages = mmap.mmap({file}, 1); pages[0]", tell="pages[:] = b'1'",
                outside="pages = mmap.mmap(os.open('../file', os.O_RDONLY), 1, prot=mmap.PROT_READ); pages[0]",
                learn="until(lambda: pages[:] == b'1')")
