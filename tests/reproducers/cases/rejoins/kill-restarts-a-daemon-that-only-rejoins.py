"""With `--rejoin` alone, `SIGKILL` to the daemon ends its mount, even after an upgrade. Only its sentinel's kill is followed by an heir."""
import errno
import os
import select
import signal


def run(rig):
    rig.start(latency="2")
    for name in "first", "upgraded":
        mount = rig.mount(name, "--rejoin")
        if name == "upgraded":
            rig.tarn("upgrade", mount, check=True)
        daemon = int((rig.home / f"{name}.pid").read_text())
        end = os.pidfd_open(daemon)
        os.kill(daemon, signal.SIGKILL)
        select.select([end], [], [])
        try:
            (mount / name).mkdir()
            rig.expect(False, f"the {name} daemon got an heir")
        except OSError as error:
            assert error.errno in (errno.ENOTCONN, errno.ECONNABORTED), error
