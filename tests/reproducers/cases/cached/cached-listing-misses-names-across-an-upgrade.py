"""A listing that the kernel keeps shows each lasting name once across an upgrade or a restart, and is fresh when it is rewound."""
import os
import signal

import cached

NAMES = {f"{number:04}" for number in range(300)}


def run(rig):
    rig.start(latency="0-1")
    here, there = cached.mount(rig, "a", "--restart"), rig.mount("b")

    def upgrade():
        rig.tarn("upgrade", here, check=True)

    def restart():
        os.kill(int((rig.home / "a.pid").read_text()), signal.SIGKILL)
        os.statvfs(here)

    for replace in upgrade, restart:
        path, other = here / replace.__name__, there / replace.__name__
        path.mkdir()
        [os.mknod(path / name) for name in NAMES]
        directory, before = cached.open_kept(rig, "a", path), os.stat(path)
        first = cached.read_some(directory)
        replace()
        removed = set(first) & NAMES
        [os.unlink(other / name) for name in removed]
        # The kernel takes a new time for a sign of change.
        os.utime(other, ns=(before.st_atime_ns, before.st_mtime_ns))
        # As it may whenever memory is short.
        os.posix_fadvise(directory, 0, 0, os.POSIX_FADV_DONTNEED)
        rig.expect(sorted(first + cached.read_rest(directory)) == [".", "..", *sorted(NAMES)], f"{path.name}: names are missed or repeated")
        os.lseek(directory, 0, os.SEEK_SET)
        rig.expect(set(cached.read_rest(directory)) == NAMES - removed | {".", ".."}, f"{path.name}: a rewound listing is old")
        os.close(directory)
