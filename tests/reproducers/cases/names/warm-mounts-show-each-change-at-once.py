"""After any change on either of two mounts, both show what the local disk does, though they have just shown the old state."""
import os
import random

import warming

TREES = 40
ROUNDS = 5
PATHS = [".", "d", "e", "d/s", "e/s", "f", "d/f", "d/g", "e/f", "d/s/f", "e/s/f"]
FILES = [path for path in PATHS if path[-1] in "fg"]
DIRECTORIES = [path for path in PATHS[1:] if path not in FILES]


def append(path, text):
    with open(path, "a") as file:
        file.write(text)


def overwrite(path, text):
    """It leaves the size and the time as they were."""
    before = os.stat(path)
    with open(path, "r+") as file:
        file.write(text[:before.st_size])
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def draw(dice):
    (f, g), (d, e), text = dice.sample(FILES, 2), dice.sample(DIRECTORIES, 2), f"{dice.random()}"
    mode = 0o700 | dice.randrange(64)
    return dice.choice([
        lambda root: (root / f).write_text(text), lambda root: append(root / f, text), lambda root: overwrite(root / f, text),
        lambda root: os.truncate(root / f, len(text) // 2), lambda root: os.chmod(root / f, mode), lambda root: os.chmod(root / d, mode),
        lambda root: os.unlink(root / f), lambda root: os.rename(root / f, root / g), lambda root: os.link(root / f, root / g),
        lambda root: os.mkdir(root / d), lambda root: os.rmdir(root / d), lambda root: os.rename(root / d, root / e),
    ])


def succeeds(change, root):
    try:
        change(root)
    except OSError:
        return False
    return True


def times(root):
    return [os.path.lexists(root / path) and (found := os.lstat(root / path), found.st_mtime_ns, found.st_ctime_ns)[1:] for path in PATHS]


def run(rig):
    rig.start(latency="0-1")
    mounts, disk, dice = [rig.mount(name) for name in "ab"], rig.home / "disk", random.Random(1)
    for root in disk, mounts[0]:
        for tree in range(TREES):
            (root / f"{tree}/d/s").mkdir(parents=True), (root / f"{tree}/e").mkdir()
            [(root / f"{tree}" / path).write_text(path) for path in ("f", "d/f", "d/s/f")]
    for step in range(ROUNDS * TREES):
        model, roots = disk / f"{step % TREES}", [mount / f"{step % TREES}" for mount in mounts]
        for root in roots:
            warming.warm(*(root / path for path in PATHS))
        while not succeeds(change := draw(dice), model):
            pass
        change(dice.choice(roots))
        for root in dice.sample(roots, 2):
            for path in dice.sample(PATHS, len(PATHS)):
                shown, true = warming.look(root / path), warming.look(model / path)
                rig.expect(shown == true, f"step {step}: {root / path} shows {shown}, and not {true}")
        rig.expect(times(roots[0]) == times(roots[1]), f"step {step}: the times differ")
