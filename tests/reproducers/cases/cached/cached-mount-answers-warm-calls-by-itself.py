"""A cached mount's kernel keeps attributes, names and absent names, and a plain mount's asks each time."""
import os
import time

import cached

ROUNDS = 2000
# The three directories, the file and the absent name are each asked for again a few times in a second.
REQUESTS_PER_SECOND = 50


def count(rig, name):
    tree = rig.home / name / "d/e"
    cached.warm(tree / "file", tree / "absent")
    before, began = cached.requests(rig, name), time.monotonic()
    for _ in range(ROUNDS):
        assert os.stat(tree / "file").st_size == 4 and not os.path.exists(tree / "absent")
    return (cached.requests(rig, name) - before).total(), time.monotonic() - began


def run(rig):
    rig.start()
    mount = cached.mount(rig, "a")
    (mount / "d/e").mkdir(parents=True)
    (mount / "d/e/file").write_text("work")
    sent, seconds = count(rig, "a")
    rig.expect(sent <= REQUESTS_PER_SECOND * (seconds + 1), f"{sent} requests in {seconds:.1f} s")
    plain = rig.mount("b", "--metrics-listen", f"0.0.0.0:{cached.METRICS_PORT}")
    sent, _ = count(rig, "b")
    rig.expect(sent >= 8 * ROUNDS, f"a plain mount sent only {sent} requests")
    # Nothing lists these directories afterwards.
    (plain / "other").mkdir(), (plain / "d/other").mkdir()
    cached.expect_kept(rig, "a", mount / "d/e/file")
