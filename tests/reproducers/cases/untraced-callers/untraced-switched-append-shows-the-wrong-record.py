"""Under a daemon that may not trace its callers, `sendfile` can show zeros or the wrong record beside a synchronous descriptor that was switched to `O_APPEND`.

Cause: that descriptor writes through the kernel's pages, which get the record where the kernel believes the file to end.
Fix: make it direct, which shortens its large writes (journal/bugs/switched-append-shows-the-wrong-record.md).
"""
from switched_appends import race_switched_appends


def run(rig):
    rig.start(latency="5")
    race_switched_appends(rig, rig.mount("a", prefix=rig.without_tracing()), rig.mount("b"))
