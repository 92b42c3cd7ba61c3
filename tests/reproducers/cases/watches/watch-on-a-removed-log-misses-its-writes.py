"""A watch on a file hears of another mount's writes even after that file has been removed."""
import os

from watching import MODIFY, Watches, sync


def run(rig):
    rig.start(latency="5")
    a, b, watches = rig.mount("a"), rig.mount("b"), Watches()
    with open(a / "log", "ab", buffering=0) as writer, open(b / "log", "rb", buffering=0) as reader:
        assert watches.add(b / "log", MODIFY) > 0
        list(watches.events(2))
        if not os.environ.get("CONTROL"):
            (a / "log").unlink()
        sync(a)
        list(watches.events(2))
        writer.write(b"line\n")
        os.fsync(writer.fileno())
        rig.expect(list(watches.events(5)), "no MODIFY came in 5 s")
        assert reader.read() == b"line\n"
        with open(f"/proc/self/fd/{reader.fileno()}", "ab") as local:
            local.write(b"line\n")
        assert list(watches.events(1)), "the watch has ended"
