"""A copy of a volume's prefix is restored in place while a mount is dormant, and is then used for longer than the lost volume was after that copy.

That mount still does not wake, so the `rm *` of a shell that sat in it removes no other mount's file (promises 94 and 197).
"""
import runpy
from pathlib import Path

TIMEOUT = 400
SCENE = runpy.run_path(Path(__file__).with_name("dormant-mount-wakes-into-a-restored-prefix.py"))


def run(rig):
    remove = SCENE["restore_beside_a_sleeper"](rig)
    SCENE["catch_up"](rig)
    remove()
