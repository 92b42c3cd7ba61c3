"""If Azure calls a mount's token expired before the mount does, as after its machine has slept, the mount fetches another.

The case stands for the sleep with a token that ends before its stated time. CONTROL=1 has the source state the true time.
"""
import os
import time

from azurite import start_with_tokens

LIFE = 10


def run(rig):
    lives = []
    start_with_tokens(rig, lambda: (200, life := lives.pop() if lives else 3600, life if os.environ.get("CONTROL") else 3600))
    lives.append(LIFE)
    here = rig.mount("here")
    assert not lives
    rig.note_fault()
    time.sleep(LIFE + 1)
    try:
        (here / "file").write_text("saved")
    except OSError as error:
        rig.expect(False, f"a save failed, although the source has a good token: {error.strerror}")
