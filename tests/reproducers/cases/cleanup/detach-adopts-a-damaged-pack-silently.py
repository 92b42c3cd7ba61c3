"""`tarn detach` does not adopt a parent's damaged pack in silence."""
import os

FORK = "s3://b/fork"


def run(rig):
    tree, content = rig.home / "tree", os.urandom(3 << 20)
    tree.mkdir()
    (tree / "file").write_bytes(content)
    rig.start("--from", tree, latency="2")
    rig.tarn("fork", rig.url, FORK, check=True)
    piece = content[1000:1064]
    [pack] = [path for path in (rig.home / "store").rglob("*.o") if piece in path.read_bytes()]
    if not os.environ.get("CONTROL"):
        pack.write_bytes(pack.read_bytes().replace(piece, bytes([piece[0] ^ 1]) + piece[1:]))
    detach = rig.tarn("detach", FORK)
    check = rig.tarn("fsck", FORK, "--data")
    print(detach, check)
    rig.expect(detach.returncode or "damaged" in detach.stderr or not check.returncode,
               f"the detach succeeded with {(detach.stdout + detach.stderr).strip()!r}, and fsck finds the fork damaged")
