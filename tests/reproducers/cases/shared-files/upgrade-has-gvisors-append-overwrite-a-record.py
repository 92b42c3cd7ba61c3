"""A mount is upgraded again and again while a program under gVisor appends there, and another mount does too. No record is overwritten."""
import subprocess
import sys

from sandboxes import start_sandbox

LOGGER = """
import os, select
log, count = os.open("log", os.O_WRONLY | os.O_APPEND), 0
print(flush=True)
while not select.select([0], [], [], 0)[0]:
    count += os.write(log, b"{}\\n") == 9
os.close(log), print(count)
"""


def run(rig):
    rig.start(latency="2")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "log").write_text("start   \n")
    outsider = subprocess.Popen([sys.executable, "-c", LOGGER.format("outsider").replace("== 9", "== 9; os.fsync(log)")], cwd=b, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    loggers = {"outsider": outsider, "inside  ": start_sandbox(rig, "logger", a, LOGGER.format("inside  "))}
    assert all(logger.stdout.readline() for logger in loggers.values())
    for _ in range(6):
        rig.tarn("upgrade", a, check=True)
    counts = {record: int(logger.communicate("\n")[0]) for record, logger in loggers.items()}
    found = {record: (b / "log").read_text().count(f"{record}\n") for record in loggers}
    rig.expect(found == counts, f"of the records {counts}, the log has {found}")
