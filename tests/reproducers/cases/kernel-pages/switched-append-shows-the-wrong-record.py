"""`sendfile` shows only the file's own bytes while a synchronous descriptor that was switched to `O_APPEND` races another mount's appends."""
from switched_appends import race_switched_appends


def run(rig):
    rig.start(latency="5")
    race_switched_appends(rig, rig.mount("a"), rig.mount("b"))
