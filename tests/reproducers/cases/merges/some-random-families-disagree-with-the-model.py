"""Six of 1,000 fresh families disagree with the model of merges. In five, work is undone. In 20763, a database lies beside the other side's log.

They have not been traced, so the model may be at fault in some. 20763 and 20801 merge an older snapshot, and 20075 has a save that races.

Kind: lost-data
"""
import collections

from families import play

TIMEOUT = 600


def run(rig):
    rig.start(latency="0-1")
    for seed in 20075, 20435, 20573, 20697, 20763, 20801:
        play(rig, seed, collections.Counter())
