"""Many threads on several mounts replace, move and remove one name. When each took its leases ahead of the kernel's locks, they stalled for 50 s, and calls failed.

Kind: hang-or-lapse
Promise: docs/semantics.md: no call fails for another's sake, and a rename is atomic.
Cause: see journal/before-the-locks.md. Only a prototype had it.
"""
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress


def run(rig):
    rig.start(latency="5")
    mounts = [rig.mount(name) for name in "abc"]
    (mounts[0] / "shared").mkdir()

    def contend(number):
        directory, taken = mounts[number % 3] / "shared", []
        hot, own = directory / "hot", directory / f"own{number}"
        for turn in range(20):
            own.write_text(f"{number} {turn}")
            own.rename(hot)
            with suppress(FileNotFoundError):
                if turn % 2:
                    hot.rename(own), taken.append(own.read_text()), own.unlink()
                else:
                    hot.unlink()
        return taken

    with ThreadPoolExecutor(24) as pool:
        taken = [text for texts in pool.map(contend, range(24)) for text in texts]
    rig.expect(taken and all(taken) and len(taken) == len(set(taken)), f"a file was taken empty, or twice: {taken}")
