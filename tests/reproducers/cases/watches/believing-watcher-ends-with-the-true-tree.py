"""Three mounts make random changes to a few names, and one of them watches every directory. A watcher that lists each directory once,
as it begins to watch it, and from then on believes its events, ends with the names that there are.

`SEED` chooses the changes, and `ROUNDS` their number.
"""
import contextlib
import os
import random
import shutil
import threading
import time

from watching import (
    ATTRIB,
    CREATE,
    DELETE,
    MODIFY,
    MOVED_FROM,
    MOVED_TO,
    Watches,
    exchange,
    sync,
)


class Watcher:
    def __init__(self, top):
        self.top, self.watches = top, Watches()
        self.inodes, self.histories = {}, {}

    def watch_new_directories(self):
        for path, _, _ in os.walk(self.top):
            with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
                directory = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
                stack.callback(os.close, directory)
                inode = os.fstat(directory).st_ino
                if inode not in self.inodes.values():
                    mask = MODIFY | ATTRIB | MOVED_FROM | MOVED_TO | CREATE | DELETE
                    watch = self.watches.add(f"/proc/self/fd/{directory}", mask)
                    if watch > 0:
                        self.histories[watch] = {name: [0] for name in os.listdir(directory)}
                        self.inodes[watch] = inode

    def listen(self):
        for watch, mask, name in self.watches.events(0):
            if name and watch in self.histories:
                self.histories[watch].setdefault(name, []).append(mask)

    def mistakes(self, truth):
        for watch, inode in self.inodes.items():
            histories = self.histories[watch]
            if inode in truth:
                path, names = truth[inode]
                for name in names | set(histories):
                    history = histories.get(name, [])
                    if belief(history) not in (None, name in names):
                        yield f"{path}/{name} {'exists' if name in names else 'has gone'}, after the events {[hex(mask) for mask in history]}"


def belief(history):
    """A name that is in use gets MODIFY or ATTRIB for CREATE. So those leave an absent one to be looked at, which gives None."""
    exists = False
    for mask in history:
        exists = (exists or None) if mask & (MODIFY | ATTRIB) else not mask & (MOVED_FROM | DELETE)
    return exists


def change(top, seed, stack, is_watched):
    chance = random.Random(seed)

    def pick():
        return top.joinpath(*chance.choices("abc", k=chance.choice([1, 1, 2, 2, 2, 3])))

    changes = [
        *[lambda: pick().mkdir(parents=True), lambda: pick().rename(pick()), lambda: sync(top)] * 3,
        lambda: pick().write_text("x"),
        lambda: os.link(pick(), pick()),
        lambda: pick().unlink(),
        lambda: pick().rmdir(),
        lambda: pick().chmod(chance.choice([0o755, 0o700])),
        lambda: shutil.rmtree(pick()),
        # The kernel's own events for an exchange are those of a move there and back.
        lambda: (os.rename if is_watched else exchange)(pick(), pick()),
        lambda: stack.callback(os.close, os.open(pick(), os.O_RDONLY)),
    ]
    for _ in range(60):
        with contextlib.suppress(OSError):
            chance.choice(changes)()
        time.sleep(chance.choice([0, 0, 0.01, 0.08]))


def run(rig):
    rig.start(latency="5")
    mounts, first = [rig.mount(name) for name in "abc"], int(os.environ.get("SEED", "0"))
    for seed in range(first, first + int(os.environ.get("ROUNDS", "12"))):
        tops = [mount / str(seed) for mount in mounts]
        tops[0].mkdir()
        watcher = Watcher(tops[seed % 3])
        watcher.watch_new_directories()
        with contextlib.ExitStack() as stack:
            threads = [threading.Thread(target=change, args=[top, 3 * seed + index, stack, top == watcher.top]) for index, top in enumerate(tops)]
            for thread in threads:
                thread.start()
            while any(thread.is_alive() for thread in threads):
                watcher.watch_new_directories()
                watcher.listen()
                time.sleep(0.02 if seed % 2 else 0.4)
            truth = {os.stat(path).st_ino: (os.path.relpath(path, tops[seed % 3 - 1]), {*inner, *files}) for path, inner, files in os.walk(tops[seed % 3 - 1])}
            # The tree must stay true once the last unsynced change has been stored.
            time.sleep(1.5)
            for _ in range(200):
                watcher.listen()
                if not (mistakes := list(watcher.mistakes(truth))):
                    break
                time.sleep(0.1)
            rig.expect(not mistakes, f"with seed {seed}: {'; '.join(mistakes)}")
        os.close(watcher.watches.descriptor)
