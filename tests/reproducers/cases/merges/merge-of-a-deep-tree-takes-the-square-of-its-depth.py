"""The calls of a merge that adds a chain of directories, changes it or removes it grow no faster than its depth.

DEPTH=5000 tries a longer one.

Kind: broken-promise
"""
import os
import re
import time

from rig import sh

DEPTH = int(os.environ.get("DEPTH", "420"))
TIMEOUT = 600


def descend(top, depth, work):
    directory = os.open(top, os.O_RDONLY)
    for _ in range(depth):
        work(directory)
        above, directory = directory, os.open("d", os.O_RDONLY, dir_fd=directory)
        os.close(above)
    os.close(directory)


def calls_for(rig, depth):
    url, name = f"s3://b/parent{depth}", f"parent{depth}"
    rig.tarn("create", url, check=True)
    parent = rig.mount(name, "--metrics-listen", "127.0.0.1:9400", url=url)
    rig.tarn("fork", url, f"{url}-fork", check=True)
    fork = rig.mount(f"fork{depth}", url=f"{url}-fork")

    def calls():
        metrics = sh(*rig.host(name), "curl", "-s", "--noproxy", "*", "http://127.0.0.1:9400/metrics")
        return sum(map(int, re.findall(r"^tarn_operation_seconds_count.* (\d+)$", metrics, re.MULTILINE)))

    def merge():
        before, began = calls(), time.monotonic()
        assert len(rig.tarn("merge", f"{url}-fork", parent, check=True, timeout=TIMEOUT).stdout.splitlines()) >= depth
        print(f"{depth}: {time.monotonic() - began:.1f} s, {calls() - before} calls")
        return calls() - before

    descend(fork, depth, lambda it: os.mkdir("d", dir_fd=it))
    added = merge()
    descend(fork, depth, lambda it: os.symlink("x", "link", dir_fd=it))
    changed = merge()
    sh("rm", "-r", fork / "d")
    return added, changed, merge()


def run(rig):
    rig.start(latency="0-0")
    for what, short, long in zip(("added", "changed", "removed"), calls_for(rig, DEPTH // 6), calls_for(rig, DEPTH), strict=True):
        rig.expect(0 < long < 12 * short, f"a chain that was {what} took {short} calls, and one of six times its depth {long}")
