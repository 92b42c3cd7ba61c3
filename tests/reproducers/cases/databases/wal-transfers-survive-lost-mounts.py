"""In WAL mode, every transfer that SQLite has synced, or that has left a run, outlasts the kill of its mount. A fork has them too."""
from transfers import check

TIMEOUT = 600


def run(rig):
    check(rig, "1", ["kill_mount", "kill_mount", "kill_mount", "restart", "kill_program", "fork", "fill"], may_lose_mounts=True)
