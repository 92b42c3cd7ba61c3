"""A listing shows each untouched name once, whatever happens half-way, and is fresh when it is rewound."""
import os

import warming

NAMES = {f"{number:04}" for number in range(300)}


def run(rig):
    rig.start(latency="0-1")
    here, there = rig.mount("a"), rig.mount("b")
    for changer in here, there:
        path = here / f"by-{changer.name}"
        path.mkdir()
        [os.mknod(path / name) for name in NAMES]
        directory, before = os.open(path, os.O_RDONLY), os.stat(path)
        first = warming.read_some(directory)
        removed = set(first) & NAMES
        [os.unlink(changer / path.name / name) for name in removed]
        os.utime(changer / path.name, ns=(before.st_atime_ns, before.st_mtime_ns))
        for _ in range(3):
            rig.expect(set(os.listdir(path)) == NAMES - removed, f"{path.name}: another descriptor's listing is old")
        rig.expect(sorted(first + warming.read_rest(directory)) == [".", "..", *sorted(NAMES)], f"{path.name}: names are missed or repeated")
        os.lseek(directory, 0, os.SEEK_SET)
        rig.expect(set(warming.read_rest(directory)) == NAMES - removed | {".", ".."}, f"{path.name}: a rewound listing is old")
        os.close(directory)
        os.mknod(changer / path.name / "new")
        rig.expect("new" in os.listdir(path), f"{path.name}: the next listing is old")
