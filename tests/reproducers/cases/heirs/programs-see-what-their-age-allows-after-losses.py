"""Through random writes, kills, upgrades, exits and repairs, on a fork with a quota, each program is shown just what the manual says.

Whatever its age, it gets EIO, and the written size by name, until the mount rejoins. It then gets the saved bytes. SEEDS chooses the histories.
"""
import os
import random
import subprocess
import sys
import time

from lost_extensions import kill_daemon, rejoin

TIMEOUT = 240
PROGRAM = """
import errno, os, sys
for line in sys.stdin:
    if line == "write\\n":
        os.pwrite(os.open("table", os.O_WRONLY), b"-more", os.stat("table").st_size), print(flush=True)
        continue
    try:
        with open("table") as table:
            print(table.read(), os.stat("table").st_size, flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], os.stat("table").st_size, flush=True)
"""
REPAIRS = {"sync": "! sync table", "rewrite": "printf {} >table", "remove": "rm table && printf {} >table"}


def ask(program, line="look"):
    program.stdin.write(f"{line}\n".encode())
    return program.stdout.readline().decode().strip()


def play(rig, point, seed):
    def start():
        ask(program := subprocess.Popen([sys.executable, "-c", PROGRAM], cwd=point, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
        return program

    def check(step, programs, text, size):
        seen = {ask(program) for program in programs}
        rig.expect(seen == {f"{text} {size}"}, f"seed {seed}, {step}: they saw {seen}, and not {text} {size}")

    def replace_daemon(how):
        kill_daemon(rig) if how == "kill" else rig.tarn("upgrade", point, check=True)
        while (pid := (rig.home / "a.pid").read_text()) == "" or int(pid) == rig.pids["a"]:
            time.sleep(0.01)
        rig.pids["a"] = int(pid)
        os.listdir(point)

    def disturb():
        if how := dice.choice([None, "kill", "upgrade"]):
            replace_daemon(how)

    dice, saved = random.Random(seed), "saved"
    (point / "table").write_text(saved)
    programs = [start()]
    for turn in range(3):
        ask(writer := start(), "write")
        check("before the kill", programs, f"{saved}-more", written := len(saved) + 5)
        replace_daemon("kill")
        disturb()
        programs.append(start())
        check("beside the writer", [*programs, writer], "EIO", written)
        writer.communicate()
        disturb()
        check("after its exit", [*programs, late := start()], "EIO", written)
        rejoin(rig)
        disturb()
        check("after the rejoin", [*programs, late], saved, len(saved))
        repair = dice.choice(list(REPAIRS))
        saved = saved if repair == "sync" else f"text{turn}" * dice.randint(1, 3)
        subprocess.run(["bash", "-c", REPAIRS[repair].format(saved)], cwd=point, check=True, stderr=subprocess.DEVNULL)
        disturb()
        programs.append(late)
        check(f"after a {repair}", programs, saved, len(saved))
    for program in programs:
        program.communicate()


def run(rig):
    rig.start("--quota", "4MB", latency="2")
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    point = rig.mount("a", "--restart", url="s3://b/fork")
    for seed in os.environ.get("SEEDS", "1 2 3").split():
        play(rig, point, int(seed))
