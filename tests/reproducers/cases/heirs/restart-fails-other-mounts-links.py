"""A daemon is killed and replaced while it has a write to a file. Another mount can still link the file, and give it a new name."""
import os

from lost_extensions import kill_daemon, mount_with_table


def run(rig):
    a, b = mount_with_table(rig), rig.mount("b")
    os.pwrite(os.open(a / "table", os.O_WRONLY), b"S", 0)
    if not os.environ.get("CONTROL"):
        kill_daemon(rig)
    for call, name in (os.link, "alias"), (os.rename, "moved"):
        try:
            call(b / "table", b / name)
        except OSError as error:
            rig.expect(False, f"a mount that no fault had touched could not {call.__name__} the file: {error}")
            return
    rig.expect((seen := (b / "alias").read_bytes()) in (b"saved", b"Saved"), f"the link holds {seen}")
