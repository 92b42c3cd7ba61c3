"""33, 84 and 116: with any one object of a crashed volume damaged, no read is wrong, and fsck fails if any read does."""
import os
import random

TIMEOUT = 300


def run(rig):
    rig.start("--read-only-keys", latency="0")
    files, store = {}, rig.home / "store"
    for round in range(3):
        top = rig.mount("a")
        for number, size in enumerate([10, 5000, 200000, 5 << 20]):
            (top / f"{round}-{number}").write_bytes(files.setdefault(f"{round}-{number}", os.urandom(size)))
        rig.kill("a") if round == 2 else (rig.umount("a"), rig.kill("a"))
    objects = [path for path in store.rglob("*") if path.is_file() and path.stat().st_size > 400]
    for number, path in enumerate(objects * 2):
        good = path.read_bytes()
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes([good[at := random.randrange(len(good))] ^ 4]), at)
        fsck, failures = rig.tarn("fsck", rig.url, "--data"), 0
        try:
            top = rig.mount("r", "--read-only", "--cache-size", "0", env={"AWS_ACCESS_KEY_ID": "reader"})
            for name, data in files.items():
                try:
                    rig.expect((top / name).read_bytes() == data, f"wrong bytes after damage to {path}")
                except OSError as error:
                    failures += 1
                    rig.expect(error.errno == 5, f"{error.strerror} after damage to {path}")
                    break
            rig.kill("r")
        except RuntimeError:
            failures += 1
        print(path, at, fsck.returncode, failures, flush=True)
        rig.expect(fsck.returncode or not failures, f"fsck missed damage to {path}")
        path.write_bytes(good)
    rig.expect(not rig.tarn("fsck", rig.url, "--data").returncode, "fsck failed on a sound volume")
