"""If reads fill more dropped pages than the daemon holds, fsync fails rather than confirm a part of them."""
import contextlib

from unseen_reads import Scene


def run(rig):
    scene = Scene(rig, 100 << 20)
    with contextlib.ExitStack() as closing:
        target, pages = closing.enter_context(scene.target("large"))
        scene.read(target, pages)
        scene.expect_saved_or_failed("large", target, scene.data)
        with contextlib.suppress(OSError):
            closing.close()
