"""A mount that cannot upload what it has written holds up no other writer for good. Its close then fails if that has replaced any of it, and is saved if not."""
import os
import threading

from late_mappings import hold_uploads
from lost_tokens import succeeds

SIZE = 12 << 20


def run(rig):
    rig.start(latency="5")
    held, may_upload = hold_uploads(rig)
    b, a = rig.mount("b"), rig.mount("a", env=held)
    data = os.urandom(SIZE)
    for name, flags, offset, expected in (("over", 0, 0, b"new"), ("beside", 0, SIZE, data + b"new"), ("append", os.O_APPEND, 0, b"new" + data)):
        (b / name).write_bytes(b"")
        holder, other = os.open(a / name, os.O_WRONLY | flags), os.open(b / name, os.O_WRONLY)
        may_upload.clear()
        assert os.write(holder, data) == SIZE
        # The uploads go on only once the other mount has saved its bytes, or has waited far too long.
        rescue = threading.Timer(25, may_upload.set)
        rescue.start()
        os.pwrite(other, b"new", offset), os.close(other)
        rig.expect(not may_upload.is_set(), f"{name}: the other writer waited for the holder's uploads")
        rescue.cancel(), may_upload.set()
        rig.expect(succeeds(os.close, holder) == (name != "over"), f"{name}: the holder's close had the wrong outcome")
        rig.expect((b / name).read_bytes() == expected, f"{name}: the file is wrong")
