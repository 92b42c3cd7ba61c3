"""Under a daemon in another pid namespace, another program gets EIO from setting the times of a file whose uncommitted writes a lapse has lost.
That lasts after the rejoin, until the writer has closed the file.

Cause: the writer's own call must fail, since it would make the old bytes look new, and the kernel gives the daemon a pid of 0 for both callers.
"""
from lost_writes import change_after_lost_writes


def run(rig):
    change_after_lost_writes(rig, "utime", "os.utime(input())")
