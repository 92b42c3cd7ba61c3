"""Of several unequal appends in one `io_submit`, a kill keeps those that have ended, and takes back all of the one under way."""
from stalled_aio_appends import kill_stalled_append


def run(rig):
    kill_stalled_append(rig, [((8, 4), 0, 6), ((4, 8), 1, 2), ((4, 8), 1, 7), ((6, 3, 9), 2, 8), ((9, 6, 3), 2, 2), ((3, 3, 5), 2, 4), ((5, 1), 0, 3)])
