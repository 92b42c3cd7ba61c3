"""Sandboxes on two mounts take turns at seeded writes, between heirs, outages, forks and kills, under a quota. Whatever has returned is seen everywhere.

Set SEED for other histories.
"""
import os
import random
import threading

from sandboxes import start_sandbox

PROGRAM = """
import errno, os, sys
for line in sys.stdin:
    name, offset, length, byte = map(int, line.split())
    file = os.open(str(name), os.O_WRONLY)
    try:
        print(os.pwrite(file, bytes([byte]) * length, offset) if length else os.ftruncate(file, offset) or 0)
    except OSError as error:
        print(errno.errorcode[error.errno])
    os.close(file)
"""
MIB = 1 << 20


def run(rig):
    dice = random.Random(int(os.environ.get("SEED", "1")))
    rig.start("--quota", "32MiB", latency="5")
    reader, files, sandboxes = rig.mount("reader"), [bytearray() for _ in range(3)], {}
    for number in range(len(files)):
        (reader / str(number)).touch()
    # An open file makes every commit wait for this mount's kernel.
    held = os.open(reader / "0", os.O_RDONLY)

    def start(side, step):
        name = f"{side}{step}"
        sandboxes[side] = name, start_sandbox(rig, name, rig.mount(name), PROGRAM)

    def ask(side, *words):
        print(*words, file=sandboxes[side][1].stdin, flush=True)
        return sandboxes[side][1].stdout.readline().strip()

    def check(mount, when):
        wrong = [number for number, content in enumerate(files) if (mount / str(number)).read_bytes() != content]
        rig.expect(not wrong, f"{when}, files {wrong} are wrong")

    start("a", 0), start("b", 0)
    for step, fault in enumerate(dice.sample(["none"] * 22 + ["upgrade", "outage", "fork", "kill"] * 2, 30), 1):
        side, number = dice.choice("ab"), dice.randrange(len(files))
        name, offset, length = sandboxes[side][0], dice.randrange(2 * MIB), dice.choice([0, 1, 5000, MIB, 3 * MIB])
        if fault == "upgrade":
            rig.tarn("upgrade", rig.home / name, check=True)
            rig.pids[name] = int((rig.home / f"{name}.pid").read_text())
        elif fault == "outage":
            rig.control(down=True)
            threading.Timer(1, rig.control, kwargs={"down": False}).start()
        answer = ask(side, number, offset, length, step)
        if not rig.expect(answer == str(length), f"step {step}, {fault}: a write of {length} gave {answer}"):
            return
        content = files[number]
        content.extend(bytes(max(offset - len(content), 0)))
        content[offset:offset + length if length else None] = bytes([step]) * length
        if fault == "fork":
            rig.tarn("fork", rig.url, f"s3://b/fork{step}", check=True, prefix=rig.host("operator"))
            check(rig.mount(f"fork{step}", url=f"s3://b/fork{step}"), f"in the fork of step {step}")
        elif fault == "kill":
            rig.kill(name)
            start(side, step)
        check(reader, f"after step {step}, {fault}")

    written = 0
    while (answer := ask("a", 0, len(files[0]), 4 * MIB, 255)).isdigit() and written < 64 * MIB:
        files[0] += b"\xff" * int(answer)
        written += int(answer)
    rig.expect(answer == "EDQUOT", f"after {written} more bytes, a write gave {answer}")
    check(reader, "at the quota")
    os.close(held)
