"""Random calls from three mounts, with no fault, are repeated on the local disk and compared with it.

A seed fixes a history's calls. `SEEDS=1000-3000` in the environment runs those seeds in place of a case's own.
"""
import ctypes
import fcntl
import hashlib
import os
import random
import traceback
from concurrent.futures import ThreadPoolExecutor

STEPS = 40
PUNCH_HOLE_AND_KEEP_SIZE = 3
CHANGES = ["write", "write", "write_at_end", "append", "append", "flagged_append", "cut", "hole", "grow", "rewrite", "store"]
OTHERS = ["sync", "reopen", "read", "read", "read", "locked", "rename", "replace", "cut_by_name"]

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]


class Differs(Exception):
    """A mount has shown what the local disk never held, or no longer may."""


def seeds(count):
    first, _, end = os.environ.get("SEEDS", f"0-{count}").partition("-")
    return range(int(first), int(end or int(first) + 1))


def contents(descriptor):
    """One call, which must show one commit even if another follows the `fstat`."""
    length = os.fstat(descriptor).st_size + 1
    while len(found := os.pread(descriptor, length, 0)) == length:
        length *= 2
    return found


def punch(descriptor, at, length):
    if libc.fallocate(descriptor, PUNCH_HOLE_AND_KEEP_SIZE, at, length):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def store(descriptor, at, data):
    """Python's own mappings close a duplicate of the descriptor, which would commit."""
    os.fstat(descriptor)  # A program learns the size before it maps a file, and so does its kernel.
    address = libc.mmap(None, at + len(data), 3, 1, descriptor, 0)
    ctypes.memmove(address + at, data, len(data))
    libc.munmap(address, at + len(data))


def runs(data):
    """Which step wrote each stretch, with its offset."""
    steps, found, at = data.translate(bytes(byte // 4 for byte in range(256))), [], 0
    while at < len(steps) and len(found) < 40:
        found.append(f"{at}:{steps[at]}")
        at = len(steps) - len(steps[at:].lstrip(steps[at:at + 1]))
    return f"{len(data)} bytes ({' '.join(found)})"


class Descriptors:
    """What one program has open of one file."""

    def __init__(self, path):
        self.plain, self.log, self.others = os.open(path, os.O_RDWR), os.open(path, os.O_WRONLY | os.O_APPEND), []

    def close(self):
        for descriptor in [*self.others, self.log, self.plain]:
            os.close(descriptor)


class File:
    """One inode, open on each mount and on the disk."""

    def __init__(self, name, mounts, disk):
        self.name = name
        self.mounted, self.local = [Descriptors(mount / name) for mount in mounts], Descriptors(disk / name)
        # The mount that changed it last, and what it has held since the last commit that is sure.
        self.writer, self.versions = None, [contents(self.local.plain)]
        self.has_appends = False
        # The mounts that have appended or stored, and so may commit at any time.
        self.restless = set()

    def note_commit(self, mount):
        if mount == self.writer:
            self.versions, self.has_appends = self.versions[-1:], False

    def note_truncating_open(self, mount):
        """It first commits its mount's earlier changes, unless those have cut saved bytes off or emptied the file."""
        if mount not in self.restless and all(len(it) >= max(1, len(self.versions[0])) for it in self.versions[1:]):
            self.note_commit(mount)

    def note_change(self, mount):
        if mount != self.writer:
            self.note_commit(self.writer)
        self.writer = mount
        self.versions.append(contents(self.local.plain))

    def check(self, mount):
        """The writer's mount shows every call. Any other shows the last commit, and so never goes back."""
        if mount == self.writer:
            allowed = self.versions[-1:]
        else:
            allowed = self.versions if self.writer in self.restless else self.versions[:1]
        size, found = os.fstat(self.mounted[mount].plain).st_size, contents(self.mounted[mount].plain)
        if found not in allowed or size not in map(len, allowed):
            raise Differs(f"mount {mount} gave a size of {size} and read {runs(found)}, and not {' or '.join(map(runs, allowed))}")
        if mount != self.writer:
            self.versions = self.versions[self.versions.index(found):]


class History:
    def __init__(self, seed, mounts, disk, reach, changes):
        self.seed, self.mounts, self.disk, self.reach = seed, mounts, disk, reach
        self.chance, self.trace, self.step = random.Random(seed), [], 1
        # Each history leaves some kinds of call out, so that the rest meet more often.
        self.changes = self.chance.sample(changes, self.chance.randint(3, len(changes)))
        self.others = self.chance.sample(OTHERS, self.chance.randint(2, len(OTHERS)))
        first = self.data()
        for root in mounts[0], disk:
            (root / str(seed)).write_bytes(first)
        self.files = [File(str(seed), mounts, disk)]

    def data(self):
        """No two steps write the same byte, since a store of the byte that a page already shows cannot be seen."""
        length = self.chance.randint(1, self.chance.choice([20, self.reach // 20, self.reach // 2, self.reach // 2]))
        return self.chance.randbytes(length).translate(bytes(4 * self.step + byte % 4 for byte in range(256)))

    def play(self):
        for self.step in range(2, STEPS + 2):
            file = self.files[-1] if self.chance.random() < 0.8 else self.chance.choice(self.files)
            mount = self.chance.randrange(len(self.mounts))
            if self.chance.random() < 0.6:
                self.change(file, mount)
            else:
                self.use(file, mount)
        for file in self.files:
            reader = os.dup(file.mounted[0].plain) if file.name is None else None
            for mount in self.chance.sample(range(len(self.mounts)), len(self.mounts)):
                file.mounted[mount].close()
            readers = [reader] if file.name is None else [os.open(mount / file.name, os.O_RDONLY) for mount in self.mounts]
            for reader in readers:
                if (found := contents(reader)) != file.versions[-1]:
                    raise Differs(f"it ended as {runs(found)}, and on the disk as {runs(file.versions[-1])}")
                os.close(reader)
            file.local.close()

    def change(self, file, mount):
        kind, at, data = self.chance.choice(self.changes), self.chance.randrange(self.reach), self.data()
        if self.chance.random() < 0.2:
            at -= at % 4096
        if kind == "write_at_end":
            at = len(file.versions[-1])
        elif kind == "store":
            # A mount that does not yet know of a longer file would answer with SIGBUS.
            data = data[:max(0, min(map(len, file.versions)) - at)]
        if not data or (kind == "rewrite" and file.name is None):
            return
        is_append = kind in ("append", "flagged_append")
        # Two mounts' uncommitted appends may land in either order.
        if is_append and file.has_appends and file.writer != mount:
            self.trace.append(f"sync by {file.writer}")
            os.fsync(file.mounted[file.writer].log)
        self.trace.append(f"{self.step}: {kind} of {file.name} by {mount}, {len(data)} at {at}")
        for root, open_file in (self.mounts[mount], file.mounted[mount]), (self.disk, file.local):
            written = len(data)
            match kind:
                case "write" | "write_at_end":
                    written = os.pwrite(open_file.plain, data, at)
                case "append":
                    written = os.write(open_file.log, data)
                case "flagged_append":
                    written = os.pwritev(open_file.plain, [data], 0, os.RWF_APPEND)
                case "cut":
                    os.ftruncate(open_file.plain, at)
                case "hole":
                    punch(open_file.plain, at, len(data))
                case "grow":
                    os.posix_fallocate(open_file.plain, at, len(data))
                case "rewrite":
                    open_file.others.append(os.open(root / file.name, os.O_WRONLY | os.O_TRUNC))
                    if root == self.disk:
                        file.note_truncating_open(mount)
                        file.note_change(mount)
                    written = os.write(open_file.others[-1], data)
                case "store":
                    store(open_file.plain, at, data)
            if written != len(data):
                raise Differs(f"the call wrote {written} bytes")
        file.note_change(mount)
        file.has_appends |= is_append
        if is_append or kind == "store":
            file.restless.add(mount)

    def use(self, file, mount):
        kind, roots, plain = self.chance.choice(self.others), (self.mounts[mount], self.disk), file.mounted[mount].plain
        if file.name is None and kind not in ("sync", "read", "locked"):
            return
        self.trace.append(f"{self.step}: {kind} of {file.name} by {mount}")
        match kind:
            case "read":
                return file.check(mount)
            case "sync":
                os.fsync(plain)
            case "reopen":
                file.mounted[mount].close()
                file.mounted[mount] = Descriptors(roots[0] / file.name)
            case "locked":
                lock = self.chance.choice([fcntl.flock, fcntl.lockf])
                lock(plain, fcntl.LOCK_EX)
                file.check(mount)
                self.change(file, mount)
                lock(plain, fcntl.LOCK_UN)
            case "cut_by_name":
                size = self.chance.randrange(self.reach)
                self.trace[-1] += f" at {size}"
                for root in roots:
                    os.truncate(root / file.name, size)
                file.note_change(mount)
            case "rename":
                old, file.name = file.name, f"{self.seed}.{self.step}"
                for root in roots:
                    os.rename(root / old, root / file.name)
            case "replace":
                data, name, file.name = self.data(), file.name, None
                for root in roots:
                    with open(root / f"{name}.new", "xb", 0) as new:
                        new.write(data)
                        os.rename(root / f"{name}.new", root / name)
                        if root == self.disk:
                            self.files.append(File(name, self.mounts, self.disk))
                return None
        return file.note_commit(file.writer if kind in ("sync", "rename") else mount)


def in_own_process(work, *arguments):
    """Returns what went wrong, if anything. A history has its own locks and descriptors, and may die of SIGBUS."""
    with open(os.memfd_create("finding"), "w+") as finding:
        if not (child := os.fork()):
            try:
                finding.write(work(*arguments) or ""), finding.flush()
                os._exit(0)
            except BaseException:  # noqa: BLE001
                traceback.print_exc()
                os._exit(1)
        status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        return f"it ended with status {status}" if status else os.pread(finding.fileno(), 300, 0).decode()


def play(seed, mounts, disk, reach, changes):
    history = History(seed, mounts, disk, reach, changes)
    try:
        history.play()
    except (Differs, OSError) as error:
        os.write(1, "\n  ".join([f"\nseed {seed}: {error}", *history.trace]).encode())
        return str(error)
    return None


def compare_with_disk(rig, count, reach, side_by_side, untraced=False):
    """Plays `count` histories, whose calls begin within `reach` bytes. Then every mount is killed, and a new one must show the same."""
    rig.start(latency="2")
    mounts, disk = [rig.mount(name, prefix=rig.without_tracing() if untraced else ()) for name in "abc"], rig.home / "disk"
    disk.mkdir()
    # A daemon that cannot inspect a call cannot tell RWF_APPEND from a write at the size that its kernel last knew.
    changes = [kind for kind in CHANGES if not (untraced and kind == "flagged_append")]
    with ThreadPoolExecutor(side_by_side) as pool:
        outcomes = {seed: pool.submit(in_own_process, play, seed, mounts, disk, reach, changes) for seed in seeds(count)}
    failures = [f"seed {seed}: {it.result()}" for seed, it in outcomes.items() if it.result()]
    if not rig.expect(not failures, f"{len(failures)} of {len(outcomes)} histories differ from the local disk, as in {failures[:2]}"):
        return
    for name in "abc":
        rig.kill(name)

    def digests(root):
        return {path.name: hashlib.sha1(path.read_bytes()).digest() for path in root.iterdir()}

    lost = sorted({name for name, _ in digests(rig.mount("cold")).items() ^ digests(disk).items()})
    rig.expect(not lost, f"after the loss of every mount, these differ from the local disk: {lost[:10]}")
