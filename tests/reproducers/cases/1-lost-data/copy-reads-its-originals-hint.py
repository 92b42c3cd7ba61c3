"""A volume and a copy of its prefix each overwrite other pages of the same files, and are then mounted in turn with one disk cache, as is the
default. Reads of the copy succeed, with zeros in place of bytes that were confirmed long ago.

Cause: the two name their hints alike, and the cache keeps both under one key. A reader takes a hint's copy of a chunk by its id and stored
length, but each volume has hollowed that chunk in its own way, and the lengths can be equal.
Fix: give hints random numbers, as packs and runs have, or make a volume's URL part of their key in the cache.
"""
import os
import shutil
import time

PAGE = 4096
# What is left of a file of 32 pages compresses to the same length after either write.
FIRST_PAGES = {"v": 2, "copy": 5}


def run(rig):
    def read_all(volume, cache):
        point = rig.home / "reader"
        point.mkdir(exist_ok=True)
        rig.tarn("mount", f"s3://b/{volume}", point, "--cache-dir", rig.home / cache, "--log-file", f"{point}.log", check=True)
        time.sleep(0.3)
        wrong = [name for name, content in expected[volume].items() if (point / name).read_bytes() != content]
        rig.expect(not wrong, f"{len(wrong)} files of {volume} have wrong bytes, with the {cache} cache")
        time.sleep(0.5)
        rig.umount("reader")

    rig.start(latency="2")
    files, expected = {f"file-{number}": os.urandom(32 * PAGE) for number in range(20)}, {}
    mount = rig.mount("a")
    for name, content in files.items():
        (mount / name).write_bytes(content)
    rig.umount("a")
    shutil.copytree(rig.home / "store/b.d/v.d", rig.home / "store/b.d/copy.d")

    for volume, page in FIRST_PAGES.items():
        mount, at, new = rig.mount(volume, url=f"s3://b/{volume}"), page * PAGE, os.urandom(16 * PAGE)
        for name in files:
            with open(mount / name, "r+b", buffering=0) as file:
                os.pwrite(file.fileno(), new, at)
        expected[volume] = {name: content[:at] + new + content[at + len(new):] for name, content in files.items()}
        rig.umount(volume)
        rig.tarn("gc", f"s3://b/{volume}", check=True)

    for volume in 2 * list(FIRST_PAGES):
        read_all(volume, "shared")
