"""A mapping stores a record over bytes that a large `write` has just written. That call's program is killed, and the call is taken back.
So are those of the record's bytes that were equal to the call's.

Cause: a store shows only as a difference from its page's twin (journal/bugs/stores-over-lost-writes-are-saved-in-part.md).
"""
from killed_writes import kill_write_beside_stores


def run(rig):
    found = kill_write_beside_stores(rig, {100: b"SnSn"})[100:104]
    rig.expect(found == b"SnSn", f"a store of SnSn left {found}")
