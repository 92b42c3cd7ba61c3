"""A fork and its snapshot are whole wherever `tarn detach` is killed, and after the next run they need nothing of their parent."""
import itertools
import json

from crashing import files_of, kill_at_write, stored_files, write

TIMEOUT = 600


def run(rig):
    rig.start(latency="0-2")
    inherited = write(rig, rig.url, kept=2 << 20, replaced=2 << 20)
    for count in itertools.count():
        parent, fork = f"s3://b/parent-{count}", f"s3://b/fork-{count}"
        for command in ("copy", rig.url, parent), ("fork", parent, fork), ("snapshot", fork, "first"), ("destroy", parent, "--yes"):
            rig.tarn(*command, check=True)
        trees = {f"{fork}@first": inherited, fork: write(rig, fork, replaced=100)}
        if land := kill_at_write(rig, count, "detach", fork):
            rig.tarn("destroy", parent, "--yes")
            trees[fork] |= {"new": write(rig, fork, new=100)["new"]}
            rig.tarn("gc", fork, check=True)
            for url, tree in trees.items():
                rig.expect(stored_files(rig, url) == tree, f"{url} has changed in the crash")
            rig.tarn("detach", fork, check=True)
            land()
        rig.tarn("destroy", parent, "--yes")
        left = [path.name for path in (rig.home / f"store/b.d/parent-{count}.d").rglob("*.o")]
        rig.expect(left == ["head.o"], f"{parent} still has {left}")
        rig.expect(json.loads(rig.tarn("detach", fork, "--json").stdout)["parent"] is None, f"{fork} still has a parent")
        for url, tree in trees.items():
            rig.expect(stored_files(rig, url) == tree, f"{url} has changed")
        rig.expect(files_of(rig.mount("reader", url=fork)) == trees[fork], f"a mount of {fork} has other files")
        rig.umount("reader")
        if not land:
            break
    rig.expect(count > 5, f"it made only {count} writes")
