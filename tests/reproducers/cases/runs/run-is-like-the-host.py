"""Random calls on sockets, pipes and signals give both ends the same answers in a run as on the host. `SEEDS=1000-3000` tries others."""
import os
import random

from dialogues import PIPES, expect_alike


def dialogue(seed, medium):
    chance, calls, sides = random.Random(seed), [], [0, 1]
    while sides and len(calls) < 12:
        side, data = chance.choice(sides), b"%d" % chance.getrandbits(chance.choice([3, 20]))
        if medium == "signal":
            side, choices = 1, [f"os.{kill}(PID, {number})" for kill in ("kill", "killpg") for number in (1, 2, 3, 10, 12, 14, 15)]
        elif medium == "pipe":
            choices = ["end.read(5)" if side else f"end.write({data})"] * 6 + ["close()"]
        else:
            choices = [f"end.send({data})", "drain()", "end.recv(1)"] * 2
            choices += [f"end.send({data}, socket.MSG_OOB)", "end.shutdown(socket.SHUT_WR)", "close()", "close(resets=True)"]
        call = chance.choice(choices)
        if call.startswith("close"):
            sides.remove(side)
        calls.append((side, call))
        # The kernel merges a signal with one that its target has yet to take. Once this has come through, there is none.
        calls += [(1, "os.kill(PID, signal.SIGWINCH)")] * ("killpg" in call)
    return f"seed {seed}", medium, chance.randrange(2), calls


def run(rig):
    first, _, last = os.environ.get("SEEDS", "1-200").partition("-")
    seeds = range(int(first), int(last or first) + 1)
    media = {"tcp": seeds, "unix": seeds, "pipe": seeds[:PIPES], "signal": seeds[:PIPES]}
    expect_alike(rig, [dialogue(seed, medium) for medium, some in media.items() for seed in some])
