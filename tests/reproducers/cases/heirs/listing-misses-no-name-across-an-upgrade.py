"""A listing shows each untouched name once across an upgrade or a restart, and is fresh when it is rewound."""
import os

import warming

NAMES = {f"{number:04}" for number in range(300)}


def run(rig):
    rig.start(latency="0-1")
    here, there = rig.mount("a", "--restart"), rig.mount("b")

    def upgrade():
        rig.tarn("upgrade", here, check=True), rig.await_heir("a")

    def restart():
        rig.restart("a")

    for replace in upgrade, restart:
        path, other = here / replace.__name__, there / replace.__name__
        path.mkdir()
        [os.mknod(path / name) for name in NAMES]
        directory, before = os.open(path, os.O_RDONLY), os.stat(path)
        first = warming.read_some(directory)
        replace()
        removed = set(first) & NAMES
        [os.unlink(other / name) for name in removed]
        os.utime(other, ns=(before.st_atime_ns, before.st_mtime_ns))
        rig.expect(sorted(first + warming.read_rest(directory)) == [".", "..", *sorted(NAMES)], f"{path.name}: names are missed or repeated")
        os.lseek(directory, 0, os.SEEK_SET)
        rig.expect(set(warming.read_rest(directory)) == NAMES - removed | {".", ".."}, f"{path.name}: a rewound listing is old")
        os.close(directory)
