"""A volume and a copy of its prefix each overwrite other pages of the same files, and are then mounted in turn with one disk cache, as is the
default. Each must read its own bytes, though both have hollowed the same chunks to the same lengths.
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

    rig.start("--keep", "off", latency="2")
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
