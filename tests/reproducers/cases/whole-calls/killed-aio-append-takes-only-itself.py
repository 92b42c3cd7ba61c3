"""Of several equal appends in one `io_submit`, a kill keeps those that have ended, and takes back all of the one under way."""
from stalled_aio_appends import kill_stalled_append


def run(rig):
    kill_stalled_append(rig, [((8, 8), 0, 6), ((8, 8), 1, 2), ((8, 8), 1, 7), ((9, 9, 9), 2, 8), ((3, 3, 3), 2, 2), ((5, 5, 5), 1, 4), ((5,), 0, 3)])
