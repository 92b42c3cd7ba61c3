"""A mapped file of the volume that a run has inherited, as by `9<>file`, tells an outsider of no close before that is durable."""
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
