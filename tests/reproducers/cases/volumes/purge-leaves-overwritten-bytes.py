"""A purge leaves no copy of a secret in the store, however it left the tree, and changes no file."""
import os
import random

from late_puts import BRIEF_SIGNATURES

TIMEOUT = 400


def overwrite(path, _length):
    with open(path, "r+b") as file:
        file.seek(-74, os.SEEK_END)
        file.write(b"x" * 64)


def run(rig):
    def is_stored():
        return any(secret in path.read_bytes() for path in (rig.home / "store").rglob("*") if path.is_file())

    rig.start(latency="1", store_flags=BRIEF_SIGNATURES)
    chance = random.Random(1)
    for way in "overwrite", "truncate", "rollback", "crash":
        for length in 20, (1 << 20) - 74, (16 << 20) - 74:
            url, secret, name = f"s3://b/{way}-{length}", chance.randbytes(64), f"{way}-{length}"
            rig.tarn("create", url, check=True)
            empty = rig.tarn("history", url, check=True).stdout.split()[0]
            path = rig.mount("a", url=url) / "file"
            path.write_bytes(chance.randbytes(length) + secret + chance.randbytes(10))
            rig.umount("a")
            if way == "rollback":
                rig.tarn("rollback", url, "--to", empty, check=True)
            rig.mount("a", url=url)
            path.touch()
            (overwrite if way == "overwrite" else os.truncate)(path, length)
            with open(path, "rb") as file:
                os.fsync(file)
                content = file.read()
            (rig.kill if way == "crash" else rig.umount)("a")
            assert is_stored()
            rig.tarn("history", url, "--purge", "--yes", check=True, prefix=rig.host("a"))
            rig.expect(not is_stored(), f"the secret is still stored after {name}")
            rig.tarn("fsck", url, "--data", check=True)
            rig.expect((rig.mount(name, url=url) / "file").read_bytes() == content, f"the purge changed the file after {name}")
            rig.umount(name)
