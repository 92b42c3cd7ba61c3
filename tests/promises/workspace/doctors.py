"""Shows that every rule of the judge can fail. Each doctor spoils a real record in one way, which must break its rule more often than before."""
import copy
from collections.abc import Callable
from typing import Any

from programs import HOMES, Facts
from verdict import NEVER, Record, Verdict, meets, went_well

Doctor = Callable[[Verdict], Any]
DOCTORS: list[tuple[str, Doctor]] = []


def breaks(rule: str, doctor: Doctor) -> None:
    DOCTORS.append((rule, doctor))


def find(judged: Verdict, kind: str, test: Callable[[Facts], Any] = bool, **facts: Any) -> Facts:
    """The middle one of the operations that fit, and that went well on a mount that nothing had struck."""
    found = [op for op in judged.ops[kind] if went_well(op) and all(op.get(name) == value for name, value in facts.items())
             and not judged.is_struck(op["node"], judged.groups[op["group"]]["start"], op["end"] + 6) and not judged.is_in_long_trouble(op) and test(op)]
    return found[len(found) // 2]


def is_calm(judged: Verdict, op: Facts) -> bool:
    return not any(meets(fault, op, 2) or meets(op, fault, 2) for fault in judged.faults)


def cut_chain(judged: Verdict, chain: int, step: int) -> None:
    """Leaves the chain as a crash would have, just before that step."""
    found = judged.audit["chains"][str(chain)]
    found.update(head=f"{chain}:{step - 1}" if step > 1 else "absent", log=found["log"][:step - 1],
                 files={name: label for name, label in found["files"].items() if int(name) < step})


def lose_step(judged: Verdict, in_run: bool, is_told: bool = True) -> None:
    op = find(judged, "step", lambda op: judged.confirmed(op) < NEVER and is_calm(judged, op), in_run=in_run, syncs=False)
    if not is_told:
        silence(judged, op)
    cut_chain(judged, op["chain"], op["step"])


def silence(judged: Verdict, op: Facts) -> None:
    judged.events["heard"] = [event for event in judged.events["heard"] if not event["id"].startswith(f"{op['group']}.")]
    judged.groups[op["group"]]["status"] = 125


def lose_what_was_seen(judged: Verdict, test: Callable[[Facts], Any], **facts: Any) -> None:
    op = find(judged, "look", lambda op: op["shown"] and judged.groups[op["chain"] // 1000]["in_run"] and test(op), **facts)
    cut_chain(judged, op["chain"], op["shown"])


def chain(judged: Verdict) -> Facts:
    return max(judged.audit["chains"].values(), key=lambda found: len(found["log"]))


def kept_commits(judged: Verdict) -> set[str]:
    return {row[1] for found in judged.audit["databases"].values() for row in found["ledger"]}


def lose_commit(judged: Verdict, test: Callable[[Facts], Any], **facts: Any) -> None:
    """Another transaction takes its place at once."""
    kept = kept_commits(judged)
    op = find(judged, "commit", lambda op: op["id"] in kept and test(op), **facts)
    judged.ops["commit"].append(op | {"id": "rival"})
    judged.audit["databases"][op["database"]]["ledger"][op["saw"][0] + 1][1] = "rival"


def is_read_elsewhere(judged: Verdict, op: Facts) -> bool:
    return any(query.get("saw", [0, 0])[1] == op["id"] and query["node"] != op["node"] and not query["in_run"]
               for kind in ("query", "commit") for query in judged.ops[kind])


def read_old(judged: Verdict, **facts: Any) -> None:
    """Shows a query the commit before the last that had returned."""
    commits = {op["id"]: op for op in judged.ops["commit"] if went_well(op)}
    kept = kept_commits(judged)
    op = find(judged, "query", lambda op: op["saw"][1] in commits and op["saw"][1] in kept and commits[op["saw"][1]]["end"] < op["start"], **facts)
    op["saw"] = commits[op["saw"][1]]["saw"]


def confirm_in_an_outage(judged: Verdict, kind: str, **facts: Any) -> None:
    """For a run, that is a word that gets out."""
    fault = max((fault for fault in judged.faults if fault["name"] in ("outage", "blackout")), key=lambda fault: fault["until"] - fault["firm"])
    op, moment = find(judged, kind, in_run=True, **facts), (fault["firm"] + fault["until"]) / 2
    op.update(start=moment, end=moment, group=0)
    judged.events["group"].append({"group": 0, "node": op["node"], "in_run": True, "start": moment, "end": NEVER, "status": 125})
    judged.ops["tell"].append(op | {"id": "early", "channel": "tcp"})
    judged.events["heard"].append({"id": "early", "end": moment})


def merge(judged: Verdict, test: Callable[[Facts], Any] = bool) -> Facts:
    return next(event for event in judged.events["merge"] if event["attempts"][-1]["status"] == 0 and test(event))


def fail_a_merge(judged: Verdict) -> None:
    next(attempt for event in judged.events["merge"] for attempt in event["attempts"]
     if not attempt["was_killed"] and not judged.is_struck(event["node"], attempt["start"], attempt["end"]))["status"] = 1


def lose_a_save(judged: Verdict) -> None:
    op = find(judged, "save", in_place=False)
    event = merge(judged, lambda event: event["merge"] == op["merge"])
    event["seen"][op["path"]] = event["theirs"][op["path"]]


def fail_in_an_upgrade(judged: Verdict) -> None:
    upgrades = [fault for fault in judged.faults if fault["name"] == "upgrade"]
    find(judged, "look", lambda op: any(op["node"] in fault["nodes"] and meets(fault, op, 1) for fault in upgrades))["error"] = "EIO"


def lapse_for_nothing(judged: Verdict, kind: str = "lapse") -> None:
    op = find(judged, "look", lambda op: is_calm(judged, op))
    judged.events[kind].append({"node": op["node"], "start": op["start"], "end": op["end"]})


def withhold_output(judged: Verdict) -> None:
    op = find(judged, "tell", lambda op: judged.groups[op["group"]]["status"] == 0, channel="output")
    judged.events["heard"] = [event for event in judged.events["heard"] if event["id"] != op["id"]]


def show_the_last_step(judged: Verdict) -> None:
    op = find(judged, "look", lambda op: is_calm(judged, op), part="head")
    op["shown"] = op["step"] - 1


def leak(judged: Verdict) -> None:
    judged.begun["encrypted"] = True
    judged.events["searched"][0]["clear"].append("store/an-object")


breaks("a confirmed close survives", lambda it: lose_step(it, in_run=False))
breaks("a confirmed close in a run survives", lambda it: lose_step(it, in_run=True))
breaks("an unconfirmed close is lost only with its mount", lambda it: lose_step(it, in_run=True, is_told=False))
breaks("no close is confirmed while the store is down", lambda it: confirm_in_an_outage(it, "step", syncs=False))
breaks("a mount shows a close that has returned", show_the_last_step)
breaks("a look shows bytes that were written there", lambda it: find(it, "look").update(shown="garbled"))
breaks("a chain's files are whole, with no gap", lambda it: chain(it)["files"].update({"2": "empty"}))
breaks("a crash takes only a chain's latest changes", lambda it: chain(it).update(log=chain(it)["log"][:-2]))
breaks("what an outsider has seen of a run survives", lambda it: lose_what_was_seen(it, lambda op: True, in_run=False))
breaks("what a run had seen before it spoke survives", lambda it: lose_what_was_seen(it, lambda op: it.told(op) < NEVER, in_run=True))
breaks("a run on a mount that lives has its command's status",
       lambda it: next(group for group in it.groups.values() if group["in_run"] and not it.is_struck(group["node"], group["start"], group["end"])).update(status=125))
breaks("a run that succeeds has delivered all that it sent", withhold_output)
breaks("a database is intact", lambda it: it.audit["databases"]["guest"].update(integrity="page 7 is never used"))
breaks("transactions form one series", lambda it: it.audit["databases"][HOMES[0]]["ledger"].pop(2))
breaks("a confirmed commit survives", lambda it: lose_commit(it, bool, in_run=False, synchronous="full"))
breaks("a confirmed commit in a run survives", lambda it: lose_commit(it, lambda op: it.told(op) < NEVER, defers=True, synchronous="full"))
breaks("an unconfirmed commit is lost only with its mount", lambda it: lose_commit(it, bool, synchronous="off"))
breaks("a commit that another mount has read survives", lambda it: lose_commit(it, lambda op: op["synchronous"] != "full" and is_read_elsewhere(it, op)))
breaks("no commit is confirmed while the store is down", lambda it: confirm_in_an_outage(it, "commit", defers=True, synchronous="full"))
breaks("a transaction that was refused has no effect", lambda it: find(it, "commit", lambda op: it.confirmed(op) < NEVER).pop("saw"))
breaks("a transaction sees one state", lambda it: find(it, "query")["saw"].__setitem__(2, 1))
breaks("a transaction sees one state", lambda it: find(it, "snapshot").update(again=[0, "other", 0, 0]))
breaks("a transaction sees every commit that had returned", lambda it: read_old(it, is_twin=None))
breaks("a second connection in a process sees every commit that had returned", lambda it: read_old(it, is_twin=True))
breaks("SQLite finds no damage", lambda it: find(it, "query").update(error="SQLITE_CORRUPT"))
breaks("a merge on a mount that lives ends with 0 or 8", fail_a_merge)
breaks("running a merge again finishes it", lambda it: merge(it)["attempts"][-1].update(status=8))
breaks("a merge gives the three-way result, on another mount", lambda it: merge(it)["seen"].update(f7="base-f7 644"))
breaks("a merge gives the three-way result, on another mount", lambda it: merge(it)["seen"].update({".tarn-merge-1": "directory"}))
breaks("a merge gives the three-way result, after a crash", lambda it: it.audit["merged"][str(merge(it)["merge"])].update(f1="base-f1 644"))
breaks("a merge loses no save", lose_a_save)
breaks("a merge changes each file and new tree in one step", lambda it: find(it, "glance", path="f1").update(shown="absent"))
breaks("a merge changes each file and new tree in one step", lambda it: find(it, "glance", lambda op: op["shown"] == "fork-new/2", tree_was_there=True).update(shown="absent"))
breaks("no call fails on a mount that lives", lambda it: find(it, "step", lambda op: is_calm(it, op)).update(error="EIO"))
breaks("no call fails on a mount that lives", lambda it: find(it, "exit", lambda op: is_calm(it, op)).update(status=-7))
breaks("no call fails on a mount that lives", lambda it: find(it, "query", lambda op: is_calm(it, op), database=HOMES[0]).update(error="SQLITE_PROTOCOL"))
breaks("an upgrade fails no call", fail_in_an_upgrade)
breaks("a mount lapses only after a long stall, a whole cut or two faults", lapse_for_nothing)
breaks("a mount stops only after its own kill or lapse", lambda it: lapse_for_nothing(it, "stop"))
breaks("every mount and database works again within 75 s of a fault", lambda it: it.events["settled"][0].update(has_recovered=False))
breaks("no program hangs", lambda it: it.events["hung"].append({"node": 0}))
breaks("no name or byte is in the store or a cache in the clear", leak)
for command in "fsck", "gc", "upgrade", "rejoin", "umount":
    breaks(f"tarn {command} succeeds", lambda it, name=command: it.events["command"].append({"name": name, "start": -2, "end": -1, "status": 1}))


def count(judged: Verdict, rule: str) -> int:
    return sum(len(cases) for (_, broken), cases in judged.broken.items() if broken == rule)


def test(record: Record) -> bool:
    """Whether any doctor was missed, or any rule has none."""
    before, results = Verdict(record), []
    for rule, doctor in DOCTORS:
        patient = Verdict(copy.deepcopy(record))
        try:
            doctor(patient)
        except (IndexError, StopIteration):
            results.append("NOT TRIED: this record has no place for it")
        else:
            results.append("caught" if count(Verdict(Record(patient.events, patient.ops)), rule) > count(before, rule) else "MISSED")
        print(f"{rule}: {results[-1]}", flush=True)
    untried = {rule for _, rule in before.checks} - {rule for rule, _ in DOCTORS}
    print(f"{results.count('caught')} of {len(results)} caught", *(f"NO DOCTOR: {rule}" for rule in sorted(untried)), sep="\n")
    return set(results) != {"caught"} or bool(untried)
