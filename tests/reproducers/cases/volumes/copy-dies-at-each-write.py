"""A copy that is killed leaves its target as it was or complete. The next run finishes it, and the dead one's last write, however late, does no harm."""
import itertools
import json

from crashing import files_of, kill_at_write, stored_files, write

TIMEOUT = 600


def run(rig):
    rig.start(latency="0-2")
    first = write(rig, rig.url, large=20 << 20, small=100)
    rig.tarn("snapshot", rig.url, "first", check=True)
    second = write(rig, rig.url, small=200, more=3 << 20)
    sent = []
    for count in itertools.count():
        target, before, was_killed = f"s3://b/copy-{count}", None, False
        for source, after in (f"{rig.url}@first", first), (rig.url, second):
            if land := kill_at_write(rig, count, "copy", source, target):
                was_killed = True
                rig.expect(stored_files(rig, target) in (before, after), f"{target} is half a copy of {source}")
                sent.append(json.loads(rig.tarn("copy", source, target, "--json", check=True).stdout)["sent_bytes"])
                pins = set((rig.home / "store").glob("**/pin.d/*.o"))
                rig.expect(len(pins) == 1, f"{target} has left a pin besides the snapshot's: {pins}")
                land()
                # A pin that lands after its command's successor has ended is left for `tarn gc`, which takes minutes.
                for late in set((rig.home / "store").glob("**/pin.d/*.o")) - pins:
                    late.unlink()
            rig.expect(stored_files(rig, target) == after, f"{target} is not a copy of {source}")
            before = after
        rig.expect(files_of(rig.mount("reader", url=target)) == second, f"a mount of {target} has other files")
        rig.umount("reader")
        rig.tarn("destroy", target, "--yes")
        if not was_killed:
            break
    rig.expect(any(3.5 < size / 2**20 < 5 for size in sent), f"no run went on from the middle of the large file: {sent}")
