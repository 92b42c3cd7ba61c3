"""A secret that release 0.2.0 has merged into a parent and a sibling, and that the parent has removed, is a conflict when this release merges that sibling.

The sibling's own work is none. That holds too if 0.2.0 had merged that sibling before, and this release has first updated it.
LAST_TARN names that release's program. CONTROL=1 makes the first merges with this release.
"""
import os
import subprocess


def spread_and_remove(rig, family, was_merged):
    """Returns this release's mount of the parent, and the URL of the sibling that still has the secret."""
    present, rig.binary = rig.binary, rig.binary if os.environ.get("CONTROL") else os.environ["LAST_TARN"]
    urls = {name: f"s3://b/{name}" for name in (family, f"{family}-first", f"{family}-second")}
    parents_url, firsts_url, seconds_url = urls.values()
    rig.tarn("create", parents_url, check=True)
    parent = rig.mount(family, url=parents_url)
    rig.tarn("fork", parents_url, firsts_url, check=True), rig.tarn("fork", parents_url, seconds_url, check=True)
    first, second = (rig.mount(name, url=url) for name, url in urls.items() if name != family)
    if was_merged:
        (second / "early").write_text("its own")
        rig.tarn("merge", seconds_url, parent, check=True)
    (first / "secret").write_text("leaked")
    rig.tarn("merge", firsts_url, parent, check=True)
    rig.tarn("merge", firsts_url, second, "--theirs", "--exclude", "early", check=True)
    (parent / "secret").unlink(), (second / "work").write_text("its own")
    subprocess.run(["sync", parent, second], check=True)
    for name in urls:
        rig.umount(name).check_returncode()
    rig.binary = present
    return rig.mount(family, url=parents_url), seconds_url


def expect_conflict(rig, sibling, parent):
    done = rig.tarn("merge", sibling, parent)
    rig.expect(not (parent / "secret").exists(), f"the merge of {sibling} exited with {done.returncode}, and has brought the secret back")
    rig.expect(done.stdout == "C\tsecret\n", f"it has printed {done.stdout!r}")


def run(rig):
    rig.start(latency="1-3")
    parent, sibling = spread_and_remove(rig, "plain", was_merged=False)
    expect_conflict(rig, sibling, parent)
    rig.tarn("merge", sibling, parent, "--exclude", "secret", check=True)
    again = rig.tarn("merge", sibling, parent)
    rig.expect((again.stdout, os.listdir(parent)) == ("C\tsecret\n", ["work"]), f"after a merge of the rest, one printed {again.stdout!r}")

    parent, sibling = spread_and_remove(rig, "updated", was_merged=True)
    (parent / "news").write_text("the parent's")
    rig.tarn("merge", "s3://b/updated", rig.mount("sibling", url=sibling), "--exclude", "secret", check=True)
    expect_conflict(rig, sibling, parent)
