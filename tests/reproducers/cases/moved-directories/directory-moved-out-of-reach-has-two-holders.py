"""Root cannot mount if it may not search other users' directories, and is told which capability it lacks.

With either of the two, a directory that another mount moves into a private one opens by its new name, and its lock keeps one holder.
"""
import fcntl
import os


def without(*capabilities):
    return ["setpriv", "--bounding-set=" + ",".join(f"-{name}" for name in capabilities), "--inh-caps=-all"]


def run(rig):
    rig.start(latency="5")
    there, point = rig.mount("there"), rig.home / "refused"
    point.mkdir()
    refusal = rig.tarn("mount", rig.url, point, "--cache-size", "0", "--log-file", rig.home / "log", prefix=without("dac_override", "dac_read_search"))
    rig.expect(refusal.returncode and "CAP_DAC_READ_SEARCH" in refusal.stderr and not point.is_mount(), f"root without either was not refused: {refusal.stderr}")
    (there / "home/projects").mkdir(parents=True)
    os.chown(there / "home", 1000, 1000)
    (there / "home").chmod(0o700)
    for lacking in "dac_override", "dac_read_search":
        here = rig.mount(lacking, prefix=without(lacking))
        for is_locked_early in False, True:
            name = f"{lacking}-{is_locked_early}"
            (here / name).mkdir()
            first = os.open(here / name, os.O_RDONLY)
            if is_locked_early:
                fcntl.flock(first, fcntl.LOCK_EX)
            (there / name).rename(there / "home/projects" / name)
            try:
                second = os.open(here / "home/projects" / name, os.O_RDONLY)
                fcntl.flock(first, fcntl.LOCK_EX)
                fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
                rig.expect(False, f"without {lacking}, the lock has two holders")
            except OSError as error:
                rig.expect(isinstance(error, BlockingIOError), f"without {lacking}, an open gives {error.strerror}")
