"""A volume that an earlier build wrote mounts, reads and can be written right, whether it was unmounted or crashed.

Each must refuse to mount beside the other. `scripts/test-releases.sh` runs this with each earlier release as EARLIER_TARN.
"""
import os
import random
import subprocess

TIMEOUT = 300
dice = random.Random(1)


def has_levels(binary):
    return subprocess.run([binary, "level", "--help"], capture_output=True, check=False).returncode == 0


def fill(here, there):
    """Makes appended, large, rewritten and much-rewritten files, and returns what they hold."""
    files = {"log": b"", "large": dice.randbytes(30 << 20), "rewritten": b"first", "much-rewritten": b"", "empty": b""}
    for name, content in files.items():
        (here / name).write_bytes(content)
    for count in range(300):
        files["log"] += append((here, there)[count % 2] / "log", dice.randbytes(50))
    files["large"] += append(here / "large", dice.randbytes(9 << 20))
    for name, mount, times in ("rewritten", there, 1), ("much-rewritten", here, 1500):
        for _ in range(times):
            files[name] = dice.randbytes(dice.randint(1, 300))
            (mount / name).write_bytes(files[name])
    return files


def append(path, data):
    with open(path, "ab") as file:
        file.write(data)
    return data


def change(mount, files):
    for name, content in files.items():
        at, data = len(content) // 2, dice.randbytes(5000)
        with open(mount / name, "r+b", buffering=0) as file:
            file.truncate(at + 9000), os.pwrite(file.fileno(), data, at)
        files[name] = content[:at] + data + content.ljust(at + 9000, b"\0")[at + 5000:at + 9000] + append(mount / name, b"end")


def run(rig):
    def check(mount, when):
        for name, content in files.items():
            rig.expect((mount / name).read_bytes() == content, f"{ending}, {when}: {name} is wrong")

    def check_refusal(binary, words):
        present, rig.binary = rig.binary, binary
        done = rig.tarn("mount", rig.url, rig.home / "refused", "--cache-dir", rig.home / "refused.cache", prefix=rig.host("refused"))
        rig.expect(done.returncode and words in done.stderr, f"{binary} was not clearly refused: {done.stderr}")
        rig.binary = present

    earlier, later = os.environ["EARLIER_TARN"], rig.binary
    too_new = "it is at level 2" if has_levels(earlier) else "it has format 9"
    (rig.home / "refused").mkdir()
    rig.start(latency="2")
    for ending, end in ("unmounted", rig.umount), ("crashed", rig.kill):
        rig.binary, rig.url, names = earlier, f"s3://b/{ending}", [f"{ending}-a", f"{ending}-b"]
        rig.tarn("create", rig.url, check=True)
        files = fill(*map(rig.mount, names))
        check_refusal(later, "another release of Tarn has it mounted")
        list(map(end, reversed(names)))

        rig.binary = later
        a, b = map(rig.mount, names)
        check_refusal(earlier, too_new)
        check(a, "as it was left"), check(b, "as it was left")
        for name in "log", "much-rewritten":
            rewrite = os.open(a / name, os.O_WRONLY | os.O_TRUNC)
            os.write(rewrite, b"ours")
            files[name] = b"ours" + append(b / name, b"theirs")
            os.close(rewrite)
        change(a, files), change(b, files)
        rig.tarn("gc", rig.url, check=True, prefix=rig.host("refused"))
        check(a, "after changes")
        list(map(rig.umount, reversed(names)))
        rig.expect(rig.tarn("fsck", rig.url).returncode == 0, f"{ending}: the volume is not sound")

        check_refusal(earlier, too_new)
        check(rig.mount(names[0]), "after the earlier build was refused")
        rig.umount(names[0])
