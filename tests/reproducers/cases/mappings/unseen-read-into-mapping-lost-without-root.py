"""A read that no daemon can inspect returns its full count and fsync succeeds, but the mapped file never gets the bytes.

The target's daemon lacks `CAP_DAC_READ_SEARCH`, and stands for one without root.

Kind: lost-data
Cause: the kernel drops even pinned pages, and this daemon cannot hold on to them (journal/bugs/direct-read-into-mapping-lost.md).
"""
from unseen_reads import Scene


def run(rig):
    scene = Scene(rig, 1 << 20, prefix=["setpriv", "--bounding-set=-dac_read_search"])
    with scene.target("target") as (target, pages):
        scene.read(target, pages)
        scene.expect_saved_or_failed("target", target, scene.data)
