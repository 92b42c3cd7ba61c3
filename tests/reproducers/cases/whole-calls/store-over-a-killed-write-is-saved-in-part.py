"""A mapping stores a record where a large `write` has just written some of the same bytes. That call's program is killed, and the record is saved whole."""
from killed_writes import kill_write_beside_stores


def run(rig):
    found = kill_write_beside_stores(rig, {100: b"SnSn"})[100:104]
    rig.expect(found == b"SnSn", f"a store of SnSn left {found}")
