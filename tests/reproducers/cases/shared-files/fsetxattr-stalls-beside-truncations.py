"""`fsetxattr` succeeds while other threads of the same mount write and truncate the file and set its mode."""
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

SECONDS, THREADS = 5, 4


def run(rig):
    rig.start(latency="0")
    path = rig.mount("a", "--async-close") / "file"
    path.touch()
    deadline = time.monotonic() + SECONDS

    def change(seed):
        chance = random.Random(seed)
        while time.monotonic() < deadline:
            with open(path, "r+b", buffering=0) as file:
                for _ in range(8):
                    match chance.randrange(4):
                        case 0: os.pwrite(file.fileno(), bytes(5000), chance.randrange(100_000))
                        case 1: os.truncate(path, chance.randrange(100_000))
                        case 2: os.fchmod(file.fileno(), chance.choice([0o666, 0o644]))
                        case 3:
                            try:
                                os.setxattr(file.fileno(), "user.name", b"value")
                            except OSError as error:
                                rig.expect(False, f"fsetxattr fails: {error.strerror}")

    with ThreadPoolExecutor(THREADS) as pool:
        list(pool.map(change, range(THREADS)))
