"""Work that two volumes have both had from a third does not pass for new when one is merged into the other.

Kind: lost-data

A fork's secret reaches its parent and its sibling, and the parent removes it. Merging the sibling must not bring it back, and nor
must merging the other way round the triangle. A path that has gone by no third volume still merges.
"""


def run(rig):
    rig.start(latency="1-3")
    parent = rig.mount("parent")
    for name in "first", "second", "third":
        rig.tarn("fork", rig.url, f"s3://b/{name}", check=True)
    first, second, third = (rig.mount(name, url=f"s3://b/{name}") for name in ("first", "second", "third"))
    (first / "secret").write_text("leaked")
    rig.tarn("merge", "s3://b/first", parent, check=True)
    rig.tarn("merge", "s3://b/first", second, "--theirs", check=True)
    rig.tarn("merge", rig.url, third, check=True)
    (parent / "secret").unlink(), (third / "secret").unlink(), (second / "own").write_text("work")
    rig.umount("first").check_returncode()

    def expect_conflict(source, target):
        done = rig.tarn("merge", source, target)
        rig.expect((done.returncode, done.stdout) == (8, "C\tsecret\n"), f"{source} into {target.name} gave {done.returncode}: {done.stdout!r}")
        rig.expect(not (target / "secret").exists(), f"{source} has brought the secret back to {target.name}")

    expect_conflict("s3://b/first", third)
    rig.tarn("destroy", "s3://b/first", "--yes", check=True)
    expect_conflict("s3://b/second", parent)
    rig.tarn("merge", "s3://b/second", parent, "--ours", check=True)
    (second / "own").write_text("more work")
    done = rig.tarn("merge", "s3://b/second", parent)
    rig.expect((done.returncode, done.stdout) == (0, "M\town\n"), f"the next merge gave {done.returncode}: {done.stdout!r}")
