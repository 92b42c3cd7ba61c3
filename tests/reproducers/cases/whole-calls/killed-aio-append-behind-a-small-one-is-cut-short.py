"""A large append is cut short if its program is killed, and a small one came just before it in the same `io_submit`.

Cause: a small piece is not looked up in the queue, so its call is not known to have ended, and the large one's first piece could be its sequel.
Control: the same on the local disk, which cuts it short too.
"""
from stalled_aio_appends import kill_stalled_append


def run(rig):
    kill_stalled_append(rig, [((1 / 256, 8), 1, 3)])
