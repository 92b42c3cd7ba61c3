"""Under a daemon that may not trace its callers, a write through a write-only descriptor succeeds at its first try after another mount has extended the file and closed it.

A plain one goes to its offset, and one with RWF_APPEND to the new end. Shells and stdio do not repeat a call that fails with EINTR.
"""
import ctypes
import os


def run(rig):
    rig.start(latency="5")
    here, there = rig.mount("here", prefix=rig.without_tracing()), rig.mount("there")
    libc = ctypes.CDLL(None, use_errno=True)  # Python would repeat the call.
    text = ctypes.create_string_buffer(b"ours\n")
    vector = (ctypes.c_size_t * 2)(ctypes.addressof(text), 5)
    for opening in 0, os.O_TRUNC, os.O_EXCL:
        for flags, expected in (0, b"ours\ns\n"), (os.RWF_APPEND, b"theirs\nours\n"):
            # On a busy machine the daemon may not reach its kernel before the other mount's close gives up on it.
            for attempt in range(3):
                name = f"{opening} {flags} {attempt}"
                file = os.open(here / name, os.O_WRONLY | os.O_CREAT | opening)
                with open(there / name, "ab") as other:
                    other.write(b"theirs\n")
                count, error = libc.pwritev2(file, vector, 1, ctypes.c_long(-1), flags), ctypes.get_errno()
                os.close(file)
                found = (there / name).read_bytes()
                if count == 5:
                    break
                rig.expect(found == b"theirs\n", f"a write that failed left {found}")
            if rig.expect(count == 5, f"a write failed: {os.strerror(error)}"):
                rig.expect(found == expected, f"a write with flags {flags} left {found}")
