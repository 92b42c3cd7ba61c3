"""Under daemons that may not trace their callers, two mounts can write one file with a shell's `>` at once, or both make it with O_TRUNC, and the later write wins.

If a rewrite is so slow that the other mount's bytes arrive before its first write, that write may have RWF_APPEND (untraced-append-after-o-trunc-overwrites).
So it gets EINTR once, having changed nothing. A quick one never does.
"""
import contextlib
import ctypes
import errno
import os
import subprocess


def run(rig):
    rig.start(latency="5")
    one, other = (rig.mount(name, prefix=rig.without_tracing()) for name in ("one", "other"))
    seeing = rig.mount("seeing")
    write = ctypes.CDLL(None, use_errno=True).write  # Python would repeat a call that fails with EINTR, as a shell does not.

    def redirect(path):
        file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        os.close(os.dup(file))
        return file

    def succeeds(step, file, text, may_be_asked_again):
        if step == "close":
            with contextlib.suppress(OSError):
                return os.close(file) is None
            return False
        count = write(file, text, len(text))
        if count < 0 and ctypes.get_errno() == errno.EINTR and may_be_asked_again:
            count = write(file, text, len(text))
        return count == len(text)

    loop = 'for round in $(seq 100); do echo "$1" > "$0" || exit; done'
    shells = [subprocess.Popen(["sh", "-c", loop, mount / "quick", text]) for mount, text in ((one, "short"), (other, "much longer"))]
    rig.expect([shell.wait() for shell in shells] == [0, 0], "a shell's write failed")
    rig.expect((found := (seeing / "quick").read_text()) in ("short\n", "much longer\n"), f"two shells left {found}")

    for number, mounts in enumerate([(one, other), (one, seeing), (seeing, one)]):
        for order in "0 write, 0 close, 1 write, 1 close", "0 write, 1 write, 0 close, 1 close", "1 write, 0 write, 0 close, 1 close":
            name = f"{number} {order}"
            for age in "new", "old":
                files = [redirect(mount / name) for mount in mounts]
                for who, step in map(str.split, order.split(", ")):
                    rig.expect(succeeds(step, files[int(who)], f"from {who}".encode(), who != order[0] and mounts[int(who)] != seeing), f"a {step} failed")
                found = (seeing / name).read_bytes()
                rig.expect(found == (b"from 0" if order.startswith("1") else b"from 1"), f"the {age} file holds {found}")

    for mount in other, seeing:
        file = redirect(one / f"log of {mount.name}")
        log = os.open(mount / f"log of {mount.name}", os.O_WRONLY)
        os.pwritev(log, [b"theirs\n"], 0, os.RWF_APPEND), os.close(log)
        os.pwritev(file, [b"ours\n"], 0, os.RWF_APPEND), os.close(file)
        found = (seeing / f"log of {mount.name}").read_bytes()
        rig.expect(found == b"theirs\nours\n", f"a log holds {found}")
