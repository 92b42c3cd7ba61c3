"""The volumes that earlier releases left, paused or crashed, open whole, with their forks, snapshots, points and records of merges.

Their first writable mount leaves them at level 2.
"""
import json
import os
import tarfile
from concurrent.futures import ThreadPoolExecutor

from stored_volumes import ARCHIVES, describe, fill

TIMEOUT = 240


def run(rig):
    def check_release(release):
        trees, env = stores[release]

        def tarn(*argv):
            return rig.tarn(*argv, env=env, check=True).stdout

        def level(url):
            return json.loads(tarn("level", url, "--json"))["level"]

        def check_tree(url, when, *flags, keys=None):
            point = rig.mount(name_of(release, url), "--cache-size", "0", *flags, url=url, env=env | (keys or {}))
            found = describe(point)
            wrong = sorted(path for path in found | trees[url] if found.get(path) != trees[url].get(path))
            rig.expect(not wrong, f"{url} of {release}, {when}: {wrong} are wrong")
            return point

        def check_read_only(url, when, keys=None):
            rig.umount(check_tree(url, when, "--read-only", keys=keys).name).check_returncode()

        def check_volume(url):
            earlier, past = level(url), [it for it in trees if it.startswith(f"{url}@")]
            tarn("fsck", url, "--data")
            for it in past:
                check_read_only(it, "as it was left")
            if "paused" in url and earlier == 2:
                check_read_only(url, "as it was left")
            elif "paused" in url:
                check_read_only(url, "with read-only keys", {"AWS_ACCESS_KEY_ID": "reader"})
                os.mkdir(point := rig.home / f"{name_of(release, url)}-refused")
                refusal = rig.tarn("mount", url, point, "--read-only", "--cache-size", "0", env=env).stderr
                rig.expect("--raise 2" in refusal, f"{url} of {release}: a mount that could not lock was not refused: {refusal}")
            rig.expect(level(url) == earlier and (earlier == 2) == (release == "e47d27c6"), f"reading {url} of {release} has changed its level")

            point = check_tree(url, "as it was left")
            rig.expect(level(url) == 2, f"{url} of {release} is not at level 2")
            fill(point, f"later-{point.name}")
            trees[url] = describe(point)
            rig.umount(point.name).check_returncode()
            tarn("gc", url)
            tarn("fsck", url, "--data")
            for it in url, *past:
                check_read_only(it, "after changes")

        def check_merge(url):
            point = check_tree(url, "before a merge")
            # Both have appended to the log since.
            merge = "merge", f"{url}-fork", point, "--exclude", "log"
            # Its record says too little to be trusted, so what it has merged and now differs is a conflict.
            done = rig.tarn(*merge, env=env)
            conflicts = [line.split()[1] for line in done.stdout.splitlines() if line.startswith("C")]
            rig.expect(done.returncode == 8 and conflicts == ["merged"], f"{url} of {release}: a second merge gave {done}")
            tarn(*merge, "--theirs")
            rig.expect((point / "merged").read_text() == "second", f"{url} of {release}: a second merge has not arrived")

        with ThreadPoolExecutor() as pool:
            list(pool.map(check_volume, [url for url in trees if "@" not in url]))
            list(pool.map(check_merge, [url for url in trees if f"{url}-fork" in trees and "merged" in trees[url]]))

    stores = {}
    for path in ARCHIVES.glob("*.tar.xz"):
        release = path.name.split(".")[0]
        with tarfile.open(path) as archive:
            archive.extractall(rig.home / release, filter="data")
        trees = json.loads((rig.home / release / "trees.json").read_text())
        stores[release] = trees, {"AWS_ENDPOINT_URL": rig.store(f"{release}/store", "--latency-ms", "2")}
        for url in trees:
            rig.host(name_of(release, url))
    assert {"8ceece68", "e47d27c6"} <= stores.keys()
    with ThreadPoolExecutor(len(stores)) as pool:
        list(pool.map(check_release, stores))


def name_of(release, url):
    return f"{release}-{url.rpartition('/')[2].replace(':', '')}"
