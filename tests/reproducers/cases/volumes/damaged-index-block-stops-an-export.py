"""One bit of one block of the index goes bad. `tarn export` rescues the files that the other blocks describe, and fails."""
import contextlib
import os

DIRECTORIES, FILES = 20, 100


def run(rig):
    def count_intact(root):
        count = 0
        for name, content in files.items():
            with contextlib.suppress(OSError):
                count += (root / name).read_bytes() == content
        return count

    source, target = rig.home / "source", rig.home / "target"
    files = {f"{directory}/{file}": os.urandom(100) for directory in range(DIRECTORIES) for file in range(FILES)}
    for name, content in files.items():
        (source / name).parent.mkdir(parents=True, exist_ok=True)
        (source / name).write_bytes(content)
    rig.start("--from", source, latency="1")
    index, = (rig.home / "store/b.d/v.d/index.d").glob("*/*.o")
    stored = bytearray(index.read_bytes())
    stored[len(stored) // 2] ^= 1
    index.write_bytes(stored)
    assert "is damaged" in rig.tarn("fsck", rig.url).stderr

    done = rig.tarn("export", rig.url, target)
    rig.expect(done.returncode == 1, f"the export of a damaged volume exited with {done.returncode}")
    rescued, readable = count_intact(target), count_intact(rig.mount("a", "--read-only"))
    assert readable > len(files) / 2
    rig.expect(rescued > len(files) / 2, f"the export rescued {rescued} of {len(files)} files, and a mount can read {readable}")
