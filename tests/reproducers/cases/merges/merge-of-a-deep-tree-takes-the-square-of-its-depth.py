"""A merge of a chain of directories takes time that grows with the square of its depth.

Kind: broken-promise
Promise: its time grows no faster than what has changed.
Cause: every look at a row walks the whole path from the merge's directory (`Tree::find`), and the daemon answers each name.
Fix: keep a descriptor of each row's parent, and go from that.

It was there in 0.2.0. CONTROL=1 makes the directories side by side.
"""
import os
import time


def seconds_for(rig, count):
    url = f"s3://b/parent{count}"
    rig.tarn("create", url, check=True)
    parent = rig.mount(f"parent{count}", url=url)
    rig.tarn("fork", url, f"{url}-fork", check=True)
    directory = os.open(rig.mount(f"fork{count}", url=f"{url}-fork"), os.O_RDONLY)
    for number in range(count):
        os.mkdir(str(number), dir_fd=directory)
        if not os.environ.get("CONTROL"):
            above, directory = directory, os.open(str(number), os.O_RDONLY, dir_fd=directory)
            os.close(above)
    os.close(directory)
    rig.umount(f"fork{count}").check_returncode()
    began = time.monotonic()
    rig.tarn("merge", f"{url}-fork", parent, check=True)
    return time.monotonic() - began


def run(rig):
    rig.start(latency="0-0")
    short, long = seconds_for(rig, 200), seconds_for(rig, 1200)
    print(f"{short:.1f} s and {long:.1f} s")
    rig.expect(long < 12 * short, f"200 directories took {short:.1f} s, and 1,200 took {long:.1f} s")
