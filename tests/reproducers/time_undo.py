"""Times the commands of undo on a small and a very large volume, and counts what history costs a writer in requests.

It is a measurement and no case: `TARN_FIGURES=FILE tests/reproducers/run BINARY tests/reproducers/time_undo.py`.
"""
import collections
import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from rig import sh

TIMEOUT = 1200


def note(line):
    with open(os.environ["TARN_FIGURES"], "a") as figures:
        print(line, file=figures)


def time_commands(rig, files):
    def timed(label, *argv):
        began = time.monotonic()
        output = rig.tarn(*argv, check=True).stdout
        note(f"{files} files: {label}: {time.monotonic() - began:.2f} s")
        return output

    (tree := rig.home / f"tree-{files}").mkdir()
    sh("mount", "-t", "tmpfs", "-o", "nr_inodes=0", "tree", tree)
    for number in range(files // 100):
        os.makedirs(directory := f"{tree}/{number // 100}/{number % 100}")
        for name in range(100):
            with open(f"{directory}/{name}", "w") as file:
                file.write(f"{number} {name}")
    url = f"s3://b/of-{files}"
    rig.tarn("create", url, "--from", tree, check=True, timeout=600)
    sh("umount", tree)
    first = json.loads(rig.tarn("history", url, "--json").stdout)["points"][0]["time"]
    mount = rig.mount("writer", url=url)
    edited = [f"{number // 100}/{number % 100}/7" for number in range(0, files // 100, files // 500)]
    for path in edited:
        (mount / path).write_text("edited")
    shutil.rmtree(mount / "0/1")
    rig.umount("writer")
    rig.tarn("gc", url, check=True, timeout=600)

    timed("history", "history", url)
    listed = timed("diff", "diff", url, first, "now").splitlines()
    assert len(listed) == 106 and all(f"M\t{path}" in listed for path in edited), listed
    timed("fork", "fork", f"{url}@{first}", f"{url}-fork")
    rig.host("reader")
    began = time.monotonic()
    earlier = rig.mount("reader", url=f"{url}@{first}")
    note(f"{files} files: mount: {time.monotonic() - began:.2f} s")
    assert (earlier / "0/0/7").read_text() == "0 7"
    rig.umount("reader")
    mount = rig.mount("writer", url=url)
    timed("restore", "restore", mount / "0/1", "--from", first)
    assert all((mount / f"0/1/{name}").read_text() == f"1 {name}" for name in range(100))
    rig.umount("writer")
    undo = json.loads(timed("rollback", "rollback", url, "--to", first, "--json"))["undo"]
    timed("its undoing", "rollback", url, "--to", undo)
    (rig.mount("writer", url=url) / "last").write_text("last")
    rig.kill("writer")
    timed("rollback after a crash", "rollback", url, "--to", first)
    rig.tarn("umount", mount)
    assert not rig.tarn("diff", url, first, check=True).stdout
    timed("--keep", "history", url, "--keep", "2d")
    timed("--purge", "history", url, "--purge", "--yes")


def count_requests(rig, keep):
    def hook(method, path, _headers, forward):
        kind = "LIST" if "list-type" in path else "DELETE" if method == "POST" else f"{method} {path.split('/')[3]}"
        counts[kind] += 1
        return forward()

    counts, url = collections.Counter(), f"s3://b/keep-{keep}"
    rig.tarn("create", url, "--keep", keep, check=True)
    mount = rig.mount(keep, url=url, env=rig.proxy(hook))
    for number in range(90):
        (mount / str(number % 7)).write_bytes(os.urandom(1000))
        time.sleep(1)
    time.sleep(25)
    note(f"--keep {keep}: 90 saves, one a second: {sorted(counts.items())}")
    counts.clear()
    time.sleep(40)
    note(f"--keep {keep}: idle for 40 s: {sorted(counts.items())}")
    rig.umount(keep)


def run(rig):
    rig.start()
    for keep in "off", "1d":
        rig.host(keep)
    with ThreadPoolExecutor() as pool:
        counting = [pool.submit(count_requests, rig, keep) for keep in ("off", "1d")]
        for files in 1000, 1_000_000:
            time_commands(rig, files)
        for job in counting:
            job.result()
