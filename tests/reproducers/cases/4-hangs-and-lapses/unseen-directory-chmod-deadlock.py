"""Under a daemon that cannot see its callers, calls in a directory stall for about 9 s when another mount changes its mode, while its times are being set.

Cause: as in journal/bugs/directory-chmod-deadlock.md. The daemon can neither see that the thread which set the times has gone to sleep,
nor whether the waiting call is one that the kernel would start again.
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", prefix=rig.container())
    rig.race_directory_chmod(a / "d", b / "d")
