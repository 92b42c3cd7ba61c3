"""Under a daemon in another pid namespace, a program can take permissions away from a file whose uncommitted writes a lapse has lost.

The daemon cannot tell that program from the writer, but such a change says nothing about the bytes.
"""
from lost_writes import change_after_lost_writes


def run(rig):
    change_after_lost_writes(rig, "chmod", "os.chmod(input(), 0o600)")
