"""In WAL mode, pauses, cuts, upgrades and killed programs cost no transfer, synced or not, and fail no other program."""
from transfers import check

TIMEOUT = 600


def run(rig):
    check(rig, "1", ["pause", "cut", "upgrade", "upgrade", "kill_program", "kill_program", "fork"], may_lose_mounts=False)
