"""Of two appends in one `io_submit`, the longer is torn if its program is killed when just as many bytes have come as the shorter has.

Kind: broken-promise
Cause: only a further piece would show that it is not the shorter, which must be kept (journal/bugs/killed-first-of-unequal-aio-appends-is-torn.md).
"""
from stalled_aio_appends import kill_stalled_append


def run(rig):
    kill_stalled_append(rig, [((8, 4), 0, 4)])
