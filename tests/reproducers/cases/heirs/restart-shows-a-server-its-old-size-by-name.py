"""After a kill has lost a worker's writes, a `stat` by name shows its server the file's size without them.

Kind: wrong-answer
Cause: a refusal is taken to mean that the file is missing, which loses saved data (`refused-stat-has-a-saved-file-started-afresh`).
"""
import os

from lost_extensions import check, kill_daemon


def run(rig):
    def kill():
        kill_daemon(rig)
        os.stat(point)

    rig.start(latency="2")
    check(rig, point := rig.mount("a", "--restart"), kill, "by-name")
