"""A program that has outlived a file's lost writes is refused it, even after its mount has slept. After another mount's sync, rewrite or removal, a rejoin gives it the file back."""
import subprocess

from lost_extensions import kill_daemon, rejoin, start_looker
from sleepers import await_sleep

TIMEOUT = 200
WRITER = """import os; os.pwrite(os.open("table", os.O_WRONLY), b" and more", 5); print(flush=True); input()"""
REPAIRS = {"synced": ("! sync table", "saved"), "rewritten": ("printf new >table", "new"), "removed": ("rm table && printf new >table", "new")}


def run(rig):
    rig.start(latency="2")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    lookers, writers = {}, []
    for name in REPAIRS:
        (a / name).mkdir()
        (a / name / "table").write_text("saved")
        lookers[name] = start_looker(a / name)
        writers.append(subprocess.Popen(["python3", "-c", WRITER], cwd=a / name, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        writers[-1].stdout.readline()
    kill_daemon(rig)
    for writer in writers:
        writer.communicate(b"\n")
    rig.pids["a"] = int((rig.home / "a.pid").read_text())
    await_sleep(rig, a)
    for name, (repair, _) in REPAIRS.items():
        rig.expect((seen := lookers[name]()) == "EIO", f"before the file was {name}, it read {seen!r}")
        subprocess.run(["bash", "-c", repair], cwd=b / name, check=True)
    rejoin(rig)
    for name, (_, text) in REPAIRS.items():
        rig.expect((seen := lookers[name]()) == text, f"once the file was {name}, it read {seen!r}")
