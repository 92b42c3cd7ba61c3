"""`tarn status` counts a fork's bytes rightly: it stores none of its template's, and what it adds shows with no compaction."""
import json
import os

MIB = 1 << 20


def run(rig):
    def check(when, target, live, stored):
        status = json.loads(rig.tarn("status", target, "--json", check=True).stdout)
        found = status["at_last_compaction"]["live_bytes"] // MIB, status["at_last_checkpoint"]["stored_bytes"] // MIB
        rig.expect(found == (live, stored), f"{when} has {live} MiB live and {stored} stored, but status says {found}")

    (tree := rig.home / "tree").mkdir()
    (tree / "file").write_bytes(os.urandom(5 * MIB))
    rig.start("--from", tree, latency="1")
    fork = "s3://b/v/nested"
    rig.tarn("fork", rig.url, fork, check=True)
    check("a new fork", fork, 5, 0)
    (rig.mount("a", url=fork) / "more").write_bytes(os.urandom(12 * MIB))
    rig.umount("a")
    check("the fork, with a new file,", fork, 17, 12)
    check("its mount", rig.mount("a", url=fork), 17, 12)
    check("the template", rig.url, 5, 5)
