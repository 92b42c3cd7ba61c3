"""Under a daemon in a container, programs that remove symbolic links side by side get no ESTALE after another mount's stall.

The links were moved during the stall, so calls that may have followed them start again. The kernel does that only once for each call.
"""
import os
import threading


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b", prefix=rig.container()), rig.mount("a")
    directories, names = [b / f"shared-{number}" for number in range(6)], [f"link-{number}" for number in range(100)]
    for directory in *directories, b / "private":
        directory.mkdir()
    (a / "held").write_text("saved")
    rig.pause("a")
    # This takes a lease from the stalled mount, which is absent from then on.
    (b / "held").read_text()
    for directory in directories:
        for name in names:
            os.symlink("target", b / "private" / name)
            os.rename(b / "private" / name, directory / f"{directory.name}-{name}")
    rig.resume("a")
    (a / "afterwards").write_text("")
    errors = []

    def empty(directory):
        for name in names:
            try:
                os.unlink(directory / f"{directory.name}-{name}")
            except OSError as error:
                errors.append(error.strerror)

    removers = [threading.Thread(target=empty, args=[directory]) for directory in directories]
    for remover in removers:
        remover.start()
    for remover in removers:
        remover.join()
    rig.expect(not errors, f"{len(errors)} removals failed: {set(errors)}")
