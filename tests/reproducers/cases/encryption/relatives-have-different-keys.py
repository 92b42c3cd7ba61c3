"""A new key rewrites only heads. A volume and its forks then each do with their own key alone, and no cleanup takes what another needs."""
from secrecy import key_file, stored


def run(rig):
    old, new, forks, copys = (key_file(rig, name, number) for number, name in enumerate(["old", "new", "fork", "copy"]))
    url, fork, copy = rig.url, "s3://b/fork", "s3://b/copy"

    def tarn(key, *words):
        return rig.tarn(*words, "--key-file", key, check=True).stdout

    def opens(key, each):
        return rig.tarn("fsck", each, "--data", "--key-file", key).returncode == 0

    rig.start("--key-file", old, "--keep", "off", latency="0-1")
    (rig.mount("a", "--key-file", old) / "inherited").write_text("first")
    done = rig.tarn("rekey", url, "--key-file", old, "--new-key-file", new)
    rig.expect(done.returncode == 6, f"a mounted volume got a new key: {done}")
    tarn(old, "snapshot", url, "kept")
    tarn(old, "fork", url, fork, "--new-key-file", forks), tarn(old, "umount", rig.home / "a")
    reader, before = rig.mount("reader", "--key-file", old, url=f"{url}@kept"), stored(rig)
    for _ in range(2):
        tarn(old, "rekey", url, "--new-key-command", f"cat {new}")
    changed = sorted(path.name for path, body in stored(rig).items() if before.get(path) != body and "pin" not in path.parent.name)
    rig.expect(changed == ["head.o"] * 2, f"the new key has rewritten {changed}")
    tarn(new, "copy", url, copy, "--new-key-file", copys)
    for each, own in (url, new), (f"{url}@kept", new), (fork, forks), (copy, copys):
        found = [key for key in (old, new, forks, copys) if opens(key, each)]
        rig.expect(found == [own], f"{each} opens with {found}")
    rig.tarn("upgrade", reader, check=True)
    rig.expect((reader / "inherited").read_text() == "first", "the snapshot's mount has lost its file")
    rig.tarn("umount", reader, check=True)

    fresh = rig.mount("fresh", "--fork-of", f"{url}@kept", "--key-file", copys, "--key-file", new, url="s3://b/fresh")
    rig.tarn("upgrade", fresh, check=True)
    (fresh / "own").write_text((fresh / "inherited").read_text())
    rig.tarn("umount", fresh, check=True)
    rig.expect([opens(key, "s3://b/fresh") for key in (new, copys)] == [False, True], "the mounted fork has another key")
    tarn(copys, "destroy", "s3://b/fresh", "--yes")

    parent, child = rig.mount("b", "--key-file", new), rig.mount("c", "--key-file", forks, url=fork)
    (parent / "inherited").unlink(), (child / "merged").write_text("second")
    tarn(new, "merge", fork, parent, "--key-file", forks)
    rig.expect("inherited" in tarn(new, "diff", url, fork, "--key-file", forks), "the two do not differ")
    rig.tarn("restore", parent / "inherited", "--from", "kept", "--key-file", new, check=True)
    rig.expect([(parent / it).read_text() for it in ("inherited", "merged")] == ["first", "second"], "the parent has other files")
    rig.umount("b"), rig.umount("c")
    done = rig.tarn("copy", url, copy, "--key-file", new)
    rig.expect("the target: it is encrypted under another key" in done.stderr, f"a copy with one key says {done.stderr}")
    tarn(new, "copy", url, copy, "--key-file", copys)
    tarn(new, "snapshot", url, "kept", "--delete"), tarn(new, "gc", url), tarn(new, "destroy", url, "--yes")
    rig.expect(opens(forks, fork), "the fork has gone with its parent")
    tarn(forks, "destroy", fork, "--yes")
    left = [path for path in stored(rig) if "copy.d" not in path.parts and path.name not in ("head.o", "kept.id.o")]
    rig.expect(not left and opens(copys, copy), f"the last fork has left {left}")
