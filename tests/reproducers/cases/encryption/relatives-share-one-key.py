"""No fork or copy of an encrypted volume gets a key of its own, since it could still decrypt its source. Each way to ask is refused, and stores nothing.

With the one key, relatives fork, copy, merge and clean up, and no cleanup takes what another needs. All are at level 3.
"""
import json

from secrecy import key_file, stored


def run(rig):
    key, other = key_file(rig, "own", 1), key_file(rig, "other", 2)
    url, fork, copy = rig.url, "s3://b/fork", "s3://b/copy"

    def tarn(*words):
        return rig.tarn(*words, "--key-file", key, check=True).stdout

    def opens(each, given=key):
        return rig.tarn("fsck", each, "--data", "--key-file", given).returncode == 0

    rig.start("--key-file", key, "--keep", "off", latency="0-1")
    (rig.mount("a", "--key-file", key) / "inherited").write_text("first")
    tarn("snapshot", url, "kept"), tarn("umount", rig.home / "a")
    (point := rig.home / "point").mkdir()
    before, mount = stored(rig), [point, "--log-file", rig.home / "log", "--cache-size", "0"]
    for source in url, f"{url}@kept", f"{url}@now":
        for command in ["fork", source, fork], ["copy", source, copy], ["mount", fork, *mount, "--fork-of", source]:
            done = rig.tarn(*command, "--key-file", other, "--key-file", key)
            rig.expect(done.returncode == 5 and "takes one key" in done.stderr, f"{command} with two keys: {done}")
    done = rig.tarn("create", fork, "--key-command", f"cat {other}", "--key-file", key)
    rig.expect(done.returncode == 5 and "takes one key" in done.stderr, f"a new volume got one of two keys: {done}")
    for command in ["fork", url, fork], ["copy", url, copy], ["rekey", url]:
        done = rig.tarn(*command, "--key-file", key, "--new-key-file", other)
        rig.expect(done.returncode == 2, f"{command} took a new key: {done}")
    rig.expect(stored(rig) == before, "a command that was refused has changed the store")

    tarn("fork", url, fork), tarn("copy", url, copy)
    fresh = rig.mount("fresh", "--fork-of", f"{url}@kept", "--key-file", key, url="s3://b/fresh")
    rig.tarn("upgrade", fresh, check=True)
    (fresh / "own").write_text((fresh / "inherited").read_text())
    rig.tarn("umount", fresh, check=True)
    for each in url, f"{url}@kept", fork, copy, "s3://b/fresh":
        rig.expect(opens(each) and not opens(each, other), f"{each} does not open with just the one key")
    for each in url, fork, copy, "s3://b/fresh":
        rig.expect(json.loads(tarn("level", each, "--json"))["level"] == 3, f"{each} is not at level 3")
    tarn("destroy", "s3://b/fresh", "--yes")

    parent, child = rig.mount("b", "--key-file", key), rig.mount("c", "--key-file", key, url=fork)
    (parent / "inherited").unlink(), (child / "merged").write_text("second")
    tarn("merge", fork, parent)
    rig.expect("inherited" in tarn("diff", url, fork), "the two do not differ")
    tarn("restore", parent / "inherited", "--from", "kept")
    rig.expect([(parent / it).read_text() for it in ("inherited", "merged")] == ["first", "second"], "the parent has other files")
    rig.umount("b"), rig.umount("c")
    tarn("copy", url, copy)
    tarn("snapshot", url, "kept", "--delete"), tarn("gc", url), tarn("destroy", url, "--yes")
    rig.expect(opens(fork), "the fork has gone with its parent")
    tarn("destroy", fork, "--yes")
    left = [path for path in stored(rig) if "copy.d" not in path.parts and path.name not in ("head.o", "kept.id.o")]
    rig.expect(not left and opens(copy), f"the last fork has left {left}")
