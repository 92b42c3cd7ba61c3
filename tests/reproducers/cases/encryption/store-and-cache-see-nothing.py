"""No name, attribute or byte of an encrypted volume reaches a store, a fast log or a cache's disk in the clear, whatever is done to it.

The same search finds them in every kind of object that a volume with no key stores.
"""
import contextlib
import os
import random
import time
from pathlib import Path

from secrecy import key_file, record_writes, shows

KINDS = {"head", "log", "pack", "repack", "index", "hint", "history", "pin", "merge"}


def scene(rig, url, plant):
    """Returns the files of the caches, with the daemons' nameless ones."""
    dice, name = random.Random(1), url.rsplit("/", 1)[1]

    def tarn(*words):
        return rig.tarn(*words, check=True).stdout

    def fill(directory, count):
        for number in range(count):
            content = dice.choice([dice.randbytes(40) + plant, (dice.randbytes(4000) + plant) * 100, plant * 9000])
            with open(directory / f"{plant.decode()}-{dice.randbytes(4).hex()}", "wb") as file:
                file.write(content)
                os.setxattr(file.fileno(), f"user.{plant.decode()}", plant)
            expected.add(content)
            if number % 5 == 0:
                os.symlink(plant, directory / f"link-{dice.randbytes(4).hex()}")

    def check(directory):
        found = {path.read_bytes() for path in directory.iterdir() if path.is_file()}
        rig.expect(expected <= found, f"{directory.name} lacks {len(expected - found)} files")

    def leave(mount):
        pid = int(Path(f"{mount}.pid").read_text())
        for path in [*Path(f"{mount}.cache").iterdir(), *Path(f"/proc/{pid}/fd").iterdir()]:
            with contextlib.suppress(OSError):
                if str(path.resolve()).startswith(f"{mount}.cache/") and path.is_file():
                    local.append((str(path), path.read_bytes()))
        tarn("umount", mount)

    expected, local, tree = set(), [], rig.home / f"{name}-tree"
    tree.mkdir()
    fill(tree, 10)
    # A run's last key, which heads and pins hold, is then a name.
    (tree / "empty").touch(), (tree / "last").mkdir(), (tree / "last" / plant.decode()).hardlink_to(tree / "empty")
    tarn("create", url, "--from", tree, "--quota", "1GB", "--log", f"s3://log/{name}")
    tarn("snapshot", url, "imported")
    first, second = (rig.mount(f"{name}-{it}", "--restart", "--cache-size", "64MiB", url=url) for it in "ab")
    fill(first, 10), fill(second, 10)
    expected.add(large := b"".join(dice.randbytes(4000) + plant for _ in range(2500)))
    (second / "large").write_bytes(large)
    tarn("upgrade", first)
    os.kill(rig.pids[second.name], 9)
    fill(second, 5), check(first)
    tarn("snapshot", url, "kept")
    fill(first, 5)
    # With no steward to ask, a fork takes changes from the lanes.
    for mount in first, second:
        while Path(f"{mount}.pid").read_text().strip() in ("", str(rig.pids[mount.name])):
            time.sleep(0.01)
        rig.pids[mount.name] = int(Path(f"{mount}.pid").read_text())
    rig.pause(first.name), rig.pause(second.name)
    tarn("fork", url, f"{url}-fork")
    rig.resume(first.name), rig.resume(second.name)
    leave(first), leave(second)

    fork, again = rig.mount(f"{name}-fork", "--cache-size", "64MiB", url=f"{url}-fork"), rig.mount(f"{name}-c", "--cache-size", "64MiB", url=url)
    fill(fork, 5), check(fork)
    tarn("merge", f"{url}-fork", again)
    for path in filter(Path.is_file, again.iterdir()):
        with open(path, "rb", buffering=0) as file:
            os.pread(file.fileno(), 4096, 200_000)
    check(again)
    with open(again / "large", "r+b") as file:
        file.seek(100_000), file.write(bytes(800_000))
    leave(fork), leave(again)
    tarn("gc", url), tarn("copy", url, f"{url}-copy"), tarn("detach", f"{url}-fork"), tarn("rollback", url, "--to", "kept")
    tarn("gc", url)
    for each in url, f"{url}@kept", f"{url}-fork", f"{url}-copy":
        tarn("fsck", each, "--data")
    return local


def run(rig):
    rig.start(latency="0-2")
    rig.env["TARN_LOG_ENDPOINT_URL"], writes, plant = rig.store("log", "--latency-ms", "0-1"), [], b"zq7Xplanted9Kw"
    record_writes(rig, "AWS_ENDPOINT_URL", writes), record_writes(rig, "TARN_LOG_ENDPOINT_URL", writes)

    def kinds(writes):
        return KINDS & {part for path, _ in writes for part in path.split("/")}

    local = scene(rig, "s3://b/clear", plant)
    missed = kinds(writes) - kinds([it for it in writes if shows(it[1], [plant])])
    rig.expect(not missed and any(shows(body, [plant]) for _, body in local), f"the search finds nothing in {missed or 'a cache'}")

    writes.clear()
    rig.env["TARN_KEY_FILE"] = str(key := key_file(rig, "own", 1))
    local = scene(rig, "s3://b/secret", plant)
    rig.expect(KINDS - {"hint", "history"} <= kinds(writes), f"the scene writes only {kinds(writes)}")
    plants = [plant, bytes.fromhex(key.read_text())]
    for path, body in writes + local:
        rig.expect(not shows(body, plants) and plant.decode() not in path, f"{path} is in the clear")
