"""While mounts that write the same files are paused, cut off and killed, no confirmed byte is replaced by an earlier call, and no call is torn.

A mount that no fault has struck has no error, even in an outage of the store. `SEEDS=7` in the environment picks other faults and calls.
"""
import collections
import json
import math
import os
import random
import signal
import struct
import time

from histories import contents, punch, seeds, store

TIMEOUT = 600
MOUNTS, PROGRAMS, FAULTS = "abcd", 3, 8
CELL, CELLS, FILES, PERIOD = 512, 48, 4, 3
KINDS = ["write", "write", "write at the end", "append", "append", "cut", "hole", "rewrite"]
# A call, with the cells that it names, and when its close or fsync succeeded. Calls through one descriptor have the same route.
Call = collections.namedtuple("Call", "id kind first end began ended confirmed session route has_met_eio", defaults=[False])


def cells(id, count):
    return b"".join(struct.pack("<QQ", id, index) * (CELL // 16) for index in range(count))


def owners(data):
    """The id and the index of each cell, which are 0 in a hole and -1 if it is garbled."""
    found = [data[at:at + CELL] for at in range(0, len(data), CELL)]
    return [struct.unpack_from("<QQ", cell) if cell == cell[:16] * (CELL // 16) else (-1, -1) for cell in found]


def current_name(chance, age=0):
    return f"{int(time.monotonic() / PERIOD) - age}.{chance.randrange(FILES)}"


def session(path, number, chance, ids, note):
    """Opens a file, changes it a few times, and confirms that."""
    # Unlocked stores and writes to the same bytes can mix, so in a file that is mapped each program has cells of its own.
    is_mapped = path.name.endswith(".0")
    kinds = ["store", "store", "write", "hole"] if is_mapped else random.Random(path.name).sample(KINDS, 4)
    plain, others = os.open(path, os.O_RDWR | os.O_CREAT), []
    try:
        for _ in range(chance.randint(1, 4)):
            id, kind, first, count = next(ids), chance.choice(kinds), chance.randrange(CELLS), chance.randint(1, 12)
            size = os.fstat(plain).st_size // CELL
            first = {"write at the end": size, "rewrite": 0}.get(kind, first)
            if is_mapped:
                first, count = first - first % (len(MOUNTS) * PROGRAMS) + number - 1, 1
            if kind == "store" and first >= size:
                continue
            if kind == "rewrite":
                note("call", next(ids), "cut", 0, 0, id)
                others.append(os.open(path, os.O_WRONLY | os.O_TRUNC))
                note("returned")
            note("call", id, kind if kind in ("append", "cut", "hole") else "write", first, count, id if kind in ("append", "rewrite", "store") else 0)
            if kind == "append":
                others.append(os.open(path, os.O_WRONLY | os.O_APPEND))
                assert os.write(others[-1], cells(id, count)) == count * CELL
            elif kind == "cut":
                os.ftruncate(plain, first * CELL)
            elif kind == "hole":
                punch(plain, first * CELL, count * CELL)
            elif kind == "store":
                store(plain, first * CELL, cells(id, count))
            else:
                assert os.pwrite(others[-1] if kind == "rewrite" else plain, cells(id, count), first * CELL) == count * CELL
            note("returned")
            time.sleep(chance.choice([0, 0, 0.02, 0.3]) * chance.random())
        if chance.random() < 0.5:
            os.fsync(plain)
            note("confirmed")
    finally:
        errors = []
        for descriptor in *others, plain:
            try:
                os.close(descriptor)
            except OSError as error:
                errors.append(error)
    if errors:
        raise errors[0]
    note("confirmed")


def start_program(rig, mount, number, seed):
    """Runs sessions, or on the mount "reader" reads, until `stop` exists. Each has a process of its own, since a dead mount's mapping gives SIGBUS."""
    if child := os.fork():
        return child
    record = os.open(rig.home / f"record.{mount}.{number}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def note(*words):
        os.write(record, json.dumps([time.monotonic(), *words]).encode() + b"\n")

    for serial in range(number * 10**6, (number + 1) * 10**6):
        if (rig.home / "stop").exists():
            os._exit(0)
        if not (child := os.fork()):
            chance = random.Random(f"{seed} {serial}")
            path = rig.home / mount / "files" / current_name(chance, chance.randrange(4) if mount == "reader" else 0)
            note("open", path.name)
            try:
                if mount != "reader":
                    session(path, number, chance, iter(range(serial * 10, serial * 10 + 10)), note)
                elif path.exists():
                    note("read", owners(contents(os.open(path, os.O_RDONLY))))
            except (OSError, AssertionError) as error:
                note("failed", repr(error))
            os._exit(0)
        if status := os.waitpid(child, 0)[1]:
            note("failed", f"status {status}")
        time.sleep(0.03)


def strike(rig, chance, struck):
    fault = chance.choice(["pause", "pause", "pause", "cut", "cut from peers", "cut from store", "kill", "term", "outage"])
    victims, seconds, began = chance.sample(MOUNTS, chance.choice([1, 1, 2])), chance.choice([0.5, 2, 3, 4, 8]), time.monotonic()
    print(f"{began:.3f} {fault} {victims} for {seconds} s", flush=True)
    if fault == "outage":
        rig.control(down=True), time.sleep(seconds), rig.control(down=False)
        return
    victims = victims[:1] if "cut" in fault else victims
    for name in victims:
        if "cut" in fault:
            rig.cut(name, peers="store" not in fault, store="peers" not in fault)
        else:
            os.kill(rig.pids[name], {"pause": signal.SIGSTOP, "kill": signal.SIGKILL, "term": signal.SIGTERM}[fault])
    time.sleep(seconds)
    for name in victims:
        if fault in ("kill", "term"):
            rig.kill(name), rig.mount(name, "--rejoin")
        else:
            rig.resume(name), rig.heal(name)
        struck[name].append((began, time.monotonic()))


def load(rig):
    calls, reads, failures = collections.defaultdict(list), [], []
    for record in rig.home.glob("record.*"):
        for at, event, *facts in map(json.loads, record.read_text().splitlines()):
            if event == "open":
                opened, name, mine = at, facts[0], []
                calls[name].append(mine)
            elif event == "call":
                id, kind, first, count, route = facts
                mine.append(Call(id, kind, first, math.inf if kind == "cut" else first + count, at, math.inf, math.inf, id // 10, route))
            elif event == "returned" or (event == "failed" and mine and mine[-1].ended == math.inf):
                mine[-1] = mine[-1]._replace(ended=at)
            elif event == "confirmed":
                mine[:] = [call._replace(confirmed=min(at, call.confirmed)) for call in mine]
            elif event == "read":
                reads.append((name, opened, at, list(map(tuple, facts[0]))))
            if event == "failed":
                mine[:] = [call._replace(has_met_eio=facts[0].startswith("OSError(5,")) for call in mine]
                failures.append((record.name.split(".")[1], name, opened, at, facts[0]))
    return {name: [call for mine in sessions for call in mine] for name, sessions in calls.items()}, reads, failures


def flaws(calls, began, ended, found, is_last):
    """What is wrong with a read of one file."""
    calls = [call for call in calls if call.began < ended]
    by_id, seen = {call.id: call for call in calls}, collections.Counter(found)
    for place, (id, index) in enumerate(found):
        if id and not (id in by_id and seen[id, index] == 1 and (by_id[id].kind == "append" or by_id[id].first + index == place)):
            yield f"cell {place} is garbled, repeated or out of place: {id, index}"
            return
    # A call that has outlasted every mount has brought with it those that came before it in its session. But a loss
    # that is reported stops only the descriptor whose writes were lost.
    survivors = [by_id[id] for id in {id for id, _ in found if id and is_last}]
    for call in calls:
        followers = [it for it in survivors if it.session == call.session and it.began >= call.began]
        if call.confirmed > began and not any(it.route == call.route or not call.has_met_eio for it in followers):
            continue
        later = [it for it in calls if it.ended > call.began and it.kind != "append" and it is not call]
        if call.kind == "append":
            if not later and not any(found[at:at + call.end - call.first] == [(call.id, index) for index in range(call.end - call.first)] for at in range(len(found))):
                yield f"{call} is missing or split"
            continue
        for place in range(call.first, len(found) if call.kind == "cut" else call.end):
            holder = by_id.get(found[place][0]) if place < len(found) else None
            if call.kind != "write":
                is_right = not holder or holder.confirmed > call.began
            elif holder and holder.kind == "write":
                is_right = holder is call or holder in later
            else:
                is_right = any(it.first <= place < it.end and (it.kind == "cut" or (it.kind == "hole" and not holder)) for it in later)
            if not is_right:
                yield f"cell {place} of {call} holds {holder}"
                break


def run(rig):
    seed = seeds(1)[0]
    rig.start(latency="5-20")
    for name in *MOUNTS, "reader":
        rig.mount(name, "--rejoin")
    (rig.home / "a" / "files").mkdir()
    os.fsync(root := os.open(rig.home / "a", os.O_RDONLY)), os.close(root)
    names = [*MOUNTS * PROGRAMS, "reader"]
    programs = [start_program(rig, name, number, seed) for number, name in enumerate(names, 1)]
    chance, struck = random.Random(seed), collections.defaultdict(list)
    for _ in range(FAULTS):
        time.sleep(chance.uniform(1, 4))
        strike(rig, chance, struck)
    (rig.home / "stop").touch()
    for program in programs:
        os.waitpid(program, 0)
    for name in *MOUNTS, "reader":
        rig.kill(name)
    calls, reads, failures = load(rig)
    cold = rig.mount("cold") / "files"
    reads += [(name, time.monotonic(), math.inf, owners((cold / name).read_bytes()) if (cold / name).exists() else []) for name in calls]
    for name, began, ended, found in reads:
        for flaw in flaws(calls[name], began, ended, found, ended == math.inf):
            print(f"{name}, read from {began:.3f} to {ended:.3f}: {flaw}")
            rig.expect(False, "a read lacked a confirmed or earlier call, or showed part of one")
    for mount, name, began, ended, error in failures:
        # A loss is reported to every descriptor that its file has on that mount, and to the next.
        if not any(since < ended and began < until + 3 * PERIOD for since, until in struck[mount]):
            print(f"{name} on {mount}, from {began:.3f} to {ended:.3f}: {error}")
            rig.expect(False, "a call failed on a mount that no fault had struck")
    confirmed = sum(call.confirmed < math.inf for made in calls.values() for call in made)
    print(f"{confirmed} confirmed calls, {len(reads)} reads, {len(failures)} failures")
    assert confirmed > 100
