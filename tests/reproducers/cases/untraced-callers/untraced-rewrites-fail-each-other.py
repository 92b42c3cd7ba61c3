"""Under daemons that may not trace their callers, two mounts can write one file with a shell's `>` at once, or both make it with O_TRUNC, and the later commit wins.

Such a write still spares a record that another mount has appended, since it may have RWF_APPEND itself.
"""
import contextlib
import ctypes
import os


def run(rig):
    rig.start(latency="5")
    one, other = (rig.mount(name, prefix=rig.without_tracing()) for name in ("one", "other"))
    seeing = rig.mount("seeing")
    write = ctypes.CDLL(None).write  # Python would repeat a call that fails with EINTR, as a shell does not.

    def redirect(path):
        file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        os.close(os.dup(file))
        return file

    def succeeds(step, file, text):
        with contextlib.suppress(OSError):
            return write(file, text, len(text)) == len(text) if step == "write" else os.close(file) is None

    for number, mounts in enumerate([(one, other), (one, seeing), (seeing, one)]):
        for order in "0 write, 0 close, 1 write, 1 close", "0 write, 1 write, 0 close, 1 close", "1 write, 0 write, 0 close, 1 close":
            name = f"{number} {order}"
            for age in "new", "old":
                files = [redirect(mount / name) for mount in mounts]
                for who, step in map(str.split, order.split(", ")):
                    rig.expect(succeeds(step, files[int(who)], f"from {who}".encode()), f"a {step} failed")
                found = (seeing / name).read_bytes()
                rig.expect(found == b"from 1", f"the {age} file holds {found}")

    for mount in other, seeing:
        file = redirect(one / f"log of {mount.name}")
        log = os.open(mount / f"log of {mount.name}", os.O_WRONLY)
        os.pwritev(log, [b"theirs\n"], 0, os.RWF_APPEND), os.close(log)
        os.pwritev(file, [b"ours\n"], 0, os.RWF_APPEND), os.close(file)
        found = (seeing / f"log of {mount.name}").read_bytes()
        rig.expect(found == b"theirs\nours\n", f"a log holds {found}")
