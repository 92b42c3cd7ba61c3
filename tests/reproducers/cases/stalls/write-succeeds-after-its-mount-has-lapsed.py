"""A write that reaches a stalled mount fails if that mount wakes only to lapse, whether it appends or has an offset."""
import os
import subprocess
import time

from held_logs import HeldLog, expect_loud_lapse


def run(rig):
    rig.start(latency="5")
    log = HeldLog(rig)
    stalled = rig.mount("stalled", env=log.env)
    writers = {}
    for name, redirection in ("append", ">>"), ("overwrite", "<>"):
        (stalled / name).write_text("old")
        script = f'exec 1{redirection} "$0"; echo >&2; read word; echo new'
        writers[name] = subprocess.Popen(["bash", "-c", script, stalled / name], stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        writers[name].stderr.readline()
    log.hold()
    os.mkdir(stalled / "lost")
    with log.stall(stalled):
        os.mkdir(rig.mount("other") / "lost")
        for writer in writers.values():
            writer.stdin.write(b"write\n")
        time.sleep(0.5)
    for name, writer in writers.items():
        rig.expect(writer.wait(), f"the {name} succeeded")
    expect_loud_lapse(rig, stalled)
