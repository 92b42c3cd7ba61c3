"""When a program is killed in a `write`, what another program has stored through a mapping meanwhile stays.

The call stalls half-way, on a buffer that is mapped from a paused mount. The stores lie in the part that it has written, and in the
part that it never reaches. They are written back before it is killed, and synced afterwards.
"""
from killed_writes import MIB, kill_write_beside_stores


def run(rig):
    places = MIB + 10, 3 * MIB + 10
    found = kill_write_beside_stores(rig, dict.fromkeys(places, b"STORED"))
    for place in places:
        rig.expect(found[place:place + 6] == b"STORED", f"the store at {place} is lost, though its msync succeeded")
