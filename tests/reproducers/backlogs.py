"""A steward whose checkpoints do not end, so that the bytes of small files stay in the lanes."""
import contextlib
import itertools
import os
import threading
from pathlib import Path

MIB = 1 << 20


def lane_bytes(rig):
    total, in_fast_log = 0, filter(Path.is_file, (rig.home / "log").rglob("*"))
    for path in itertools.chain((rig.home / "store").glob("*/*/log*/*/*"), in_fast_log):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


def holding_repacks(rig, allowance=0):
    """An environment in which a checkpoint's uploads are held once they come to `allowance` bytes, and the event that lets them go."""
    sizes, is_over = {}, threading.Event()

    def hold(method, path, _headers, forward):
        if method == "PUT" and "/repack/" in path:
            sizes[path] = len(forward.body)
            if sum(list(sizes.values())) > allowance:
                is_over.wait()
        return forward()

    return rig.proxy(hold), is_over


def crash_with_a_backlog(rig):
    """Leaves a volume whose only mount has died with 60 MiB in its lane. Returns each file's name and bytes."""
    rig.start(latency="5")
    first = rig.mount("first", env=holding_repacks(rig)[0])
    files = {str(number): os.urandom(3 * MIB // 4) for number in range(80)}
    for name, content in files.items():
        (first / name).write_bytes(content)
    rig.kill("first")
    assert lane_bytes(rig) >= 60 * MIB, "the files are not in the lane"
    return files
