"""Through random writes, truncations, holes, removals, stalls and crashes on several mounts, the quota's count stays true.

No accepted write is lost, a rewrite no larger than its file fits, `df` comes to the true sum on every mount, and overshoots do not add up.
"""
import contextlib
import ctypes
import errno
import os
import random
import time

BLOCK, QUOTA, FILES, LONGEST, PUNCH_HOLE = 256 << 10, 48, 6, 24, 3
SEED, ROUNDS, STEPS = int(os.environ.get("SEED", 3)), 8, 60
libc = ctypes.CDLL(None)


class File:
    """Each block is the byte that fills it, or 0 for a hole. One mount at a time writes it."""

    def __init__(self):
        self.blocks, self.writer, self.holders = [], None, []

    def used(self):
        return sum(map(bool, self.blocks))

    def resize(self, size):
        self.blocks = (self.blocks + [0] * size)[:size]


def read(descriptor):
    content = os.pread(descriptor, os.fstat(descriptor).st_size, 0)
    blocks = list(content[::BLOCK])
    assert content == b"".join(bytes([block]) * BLOCK for block in blocks), "a block is torn"
    return blocks


def run(rig):
    rig.start("--quota", str(QUOTA * BLOCK), latency="5")
    writers = [rig.mount(name) for name in "abc"]
    mounts = writers + [rig.mount("reader", "--read-only")]
    named, nameless, choose = {}, [], random.Random(SEED)

    def write(file, start, count):
        """Returns whether it all fitted."""
        for number in range(start, start + count):
            byte = choose.randrange(1, 256)
            try:
                assert os.pwrite(file.writer[1], bytes([byte]) * BLOCK, number * BLOCK) == BLOCK
            except OSError as error:
                assert error.errno == errno.EDQUOT, error
                return False
            file.resize(max(len(file.blocks), number + 1))
            file.blocks[number] = byte
        return True

    def close(file):
        if file.writer:
            os.close(file.writer[1])
            file.writer = None

    def take(name, mount, flags=0):
        file = named.setdefault(name, File())
        close(file)
        file.writer = mount, os.open(mount / name, os.O_RDWR | os.O_CREAT | flags)
        return file

    def step():
        name, mount, kind = str(choose.randrange(FILES)), choose.choice(writers), choose.randrange(10)
        file = named[name] if name in named and named[name].writer else take(name, mount)
        start, count = choose.randrange(LONGEST // 2), choose.randrange(1, LONGEST // 2)
        if kind < 4:
            write(file, min(start, len(file.blocks)) if kind else start, count)
        elif kind == 4:
            os.ftruncate(file.writer[1], start * BLOCK)
            file.resize(start)
        elif kind == 5:
            assert libc.fallocate(file.writer[1], PUNCH_HOLE, ctypes.c_long(start * BLOCK), ctypes.c_long(count * BLOCK)) == 0
            file.blocks = [0 if start <= number < start + count else block for number, block in enumerate(file.blocks)]
        elif kind == 6:
            os.fsync(file.writer[1])
        elif kind == 7:
            holder = choose.choice(mounts)
            file.holders.append((holder, os.open(holder / name, os.O_RDONLY)))
        elif kind == 8:
            (mount / name).unlink()
            nameless.append(named.pop(name))
            write(file, len(file.blocks), choose.randrange(2))
        else:
            close(file)

    def rewrite_across_a_stall():
        name, (mount, other) = str(choose.randrange(FILES)), choose.sample(writers, 2)
        file = take(name, mount, os.O_TRUNC)
        before, file.blocks = file.used(), []
        time.sleep(1)
        rig.pause(mount.name)
        write(take("filler", other), 0, QUOTA)
        rig.resume(mount.name)
        rig.expect(write(file, 0, before), "a rewrite of the same size failed")
        close(named.pop("filler"))
        (other / "filler").unlink()

    def crash():
        mount = choose.choice(writers)
        # The model does not follow names that a crash takes back.
        os.fsync(root := os.open(mount, os.O_RDONLY))
        os.close(root)
        rig.kill(mount.name)
        for file in [*named.values(), *nameless]:
            lost = [it for it in [*file.holders, file.writer] if it and it[0] == mount]
            for _, descriptor in lost:
                with contextlib.suppress(OSError):
                    os.close(descriptor)
            file.holders = [it for it in file.holders if it not in lost]
            if file.writer in lost:
                file.writer = file.blocks = None
        rig.mount(mount.name)

    def check(when):
        list(map(close, [*named.values(), *nameless]))
        nameless[:] = [file for file in nameless if file.holders]
        opened = {name: os.open(choose.choice(mounts) / name, os.O_RDONLY) for name in named}
        for file, descriptor in [(named[name], it) for name, it in opened.items()] + [(file, file.holders[0][1]) for file in nameless]:
            # A crash leaves the file as its last commit did.
            rig.expect(file.blocks in (None, found := read(descriptor)), f"{when}, a file has {found} and not {file.blocks}")
            file.blocks = found
        list(map(os.close, opened.values()))
        total = sum(file.used() for file in [*named.values(), *nameless])
        # Each writer can fill it once before it hears of the others.
        rig.expect(total <= len(writers) * QUOTA, f"{when}, the volume holds {total} blocks")
        deadline, expected = time.monotonic() + 20, [min(total, QUOTA)] * len(mounts)
        while (shown := list(map(used, mounts))) != expected and time.monotonic() < deadline:
            time.sleep(0.1)
        rig.expect(shown == expected, f"{when}, df shows {shown} blocks and not {total}")
        for file in nameless:
            os.close(file.holders.pop()[1])

    for number in range(ROUNDS):
        for _ in range(STEPS):
            step()
        [rewrite_across_a_stall, lambda: None, crash, lambda: None][number % 4]()
        check(f"in round {number} of seed {SEED}")


def used(mount):
    space = os.statvfs(mount)
    return (space.f_blocks - space.f_bfree) * space.f_frsize / BLOCK
