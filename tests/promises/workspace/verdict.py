"""Judges a record of the workspace check. The numbers are those of PROMISES.md."""
import bisect
import itertools
import json
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from programs import ACCOUNTS, HOMES, Facts

NEVER = float("inf")
PATIENCE = 30  # a shorter stall or outage fails no call
QUESTION = 5  # how long a mount that is at work has to save a file that another mount syncs
DEATHS = ("kill", "vanish", "blackout")


@dataclass
class Record:
    events: dict[str, list[Facts]]
    ops: dict[str, list[Facts]]


def load(home: Path) -> Record:
    record = Record(defaultdict(list), defaultdict(list))
    for line in (home / "events").read_text().splitlines():
        event = json.loads(line)
        record.events[event["kind"]].append(event)
    groups = {group["group"]: group for group in record.events["group"]}
    for path in (home / "history").iterdir():
        ops: dict[str, Facts] = {}
        for facts in map(json.loads, path.read_text().split("\n")[:-1]):
            ops.setdefault(facts["id"], {"end": NEVER}).update(facts)
        if group := groups.get(int(path.name.split(".")[0])):
            for op in ops.values():
                record.ops[op["kind"]].append(op | {name: group[name] for name in ("group", "node", "in_run", "defers")})
    for ops_of_kind in record.ops.values():
        ops_of_kind.sort(key=lambda op: op["start"])
    return record


def went_well(op: Facts) -> bool:
    return op["end"] < NEVER and "error" not in op


def meets(one: Facts, other: Facts, after: float = 0) -> bool:
    return one["start"] < other["end"] and other["start"] < one["end"] + after


def three_way(base: dict[str, str], ours: dict[str, str], theirs: dict[str, str], side: str) -> dict[str, str] | None:
    """What a merge of paths gives, or None at a conflict that nobody wins."""
    merged = {}
    for path in {*base, *ours, *theirs}:
        old, our, their = base.get(path), ours.get(path), theirs.get(path)
        if len({old, our, their}) == 3 and not side:
            return None
        merged[path] = our if their == old or our != old and side == "--ours" else their
    return {path: what for path, what in merged.items() if what}


class Verdict:
    def __init__(self, record: Record) -> None:
        self.events, self.ops = record.events, record.ops
        self.checks: Counter[tuple[int, str]] = Counter()
        self.broken: dict[tuple[int, str], list[tuple[Any, ...]]] = defaultdict(list)
        self.notes: Counter[str] = Counter()
        self.begun, self.audit, self.faults = self.events["begun"][0], self.events["audit"][0], self.events["fault"]
        self.groups = {group["group"]: group for group in self.events["group"]}
        self.heard = {event["id"]: event["end"] for event in self.events["heard"]}
        # Whatever may rightly cost a mount its unsaved work, and lasts until the mount has been put right.
        self.blows = [dict(fault, node=node, end=self.settled(fault)) for fault in self.faults if fault["name"] in DEATHS for node in fault["nodes"]]
        self.blows += [dict(lapse, end=self.settled(lapse)) for lapse in self.events["lapse"]]
        self.words = self.gather_words()
        for rule in self.chains, self.runs, self.databases, self.merges, self.errors, self.operating:
            rule()

    def check(self, promise: int, rule: str, holds: Any, *evidence: Any) -> bool:
        self.checks[promise, rule] += 1
        if not holds:
            self.broken[promise, rule].append(evidence)
        return bool(holds)

    def settled(self, fault: Facts) -> float:
        return min((event["end"] for event in self.events["settled"] if event["end"] > fault["end"]), default=NEVER)

    def is_struck(self, node: int, start: float, end: float) -> bool:
        return any(blow["node"] == node and meets(blow, {"start": start, "end": end}) for blow in self.blows)

    def gather_words(self) -> dict[int, tuple[list[float], list[float]]]:
        """For each run, when it said each thing that got out, and the earliest that this or a later one did. A status of 0 is its last word."""
        said = defaultdict(list)
        for op in self.ops["tell"]:
            if op["id"] in self.heard:
                said[op["group"]].append((op["start"], self.heard[op["id"]]))
        for group in self.groups.values():
            if group["in_run"] and group["status"] == 0:
                said[group["group"]].append((group["end"], group["end"]))
        return {group: ([sent for sent, _ in pairs], list(itertools.accumulate((heard for _, heard in pairs[::-1]), min))[::-1]) for group, pairs in said.items()}

    def told(self, op: Facts) -> float:
        """When the first word got out that its run had said after this operation."""
        sent, heard = self.words.get(op["group"], ([], []))
        at = bisect.bisect_left(sent, op["end"])
        return heard[at] if at < len(heard) else NEVER

    def confirmed(self, op: Facts) -> float:
        """From when a step or a commit must survive."""
        syncs = op.get("syncs") or op.get("synchronous") == "full"
        if not went_well(op) or op["kind"] == "commit" and not syncs:
            return NEVER
        return op["end"] if not op["in_run"] or syncs and not op["defers"] else self.told(op)

    def keeps(self, op: Facts, has_survived: bool, what: str, promise: int, lost_by: float) -> None:
        """What has returned is lost only if nothing had confirmed it, and its mount has died or lapsed."""
        if (confirmed := self.confirmed(op)) < NEVER:
            self.check(140 if op["in_run"] else promise, f"a confirmed {what}{' in a run' * op['in_run']} survives", has_survived, op, confirmed)
            for fault in self.faults:
                if fault["name"] in ("outage", "blackout") and fault["firm"] < op["start"] < fault["until"]:
                    self.check(5, f"no {what} is confirmed while the store is down", confirmed > fault["until"], op, confirmed, fault)
        elif went_well(op) and not has_survived:
            self.notes[f"unconfirmed {what}s that a fault took"] += 1
            self.check(promise, f"an unconfirmed {what} is lost only with its mount", self.is_struck(op["node"], op["start"], lost_by), op)

    def chains(self) -> None:
        steps, final = {(op["chain"], op["step"]): op for op in self.ops["step"]}, defaultdict(lambda: Counter[str]())
        for name, found in self.audit["chains"].items():
            chain, names = int(name), len(found["files"])
            labels, last = [f"{chain}:{step}" for step in range(1, names + 2)], found["files"].get(str(names))
            whole = names - (last == "empty")
            head = labels.index(found["head"]) + 1 if found["head"] in labels else 0
            is_sound = [found["files"].get(str(step + 1)) for step in range(whole)] == labels[:whole] and found["log"] == labels[:len(found["log"])]
            self.check(3, "a chain's files are whole, with no gap", is_sound and (head or found["head"] == "absent") and (not head or (chain, head) in steps), name, found)
            if chain % 2 == 0:
                self.check(15, "a crash takes only a chain's latest changes", whole + 1 >= head >= len(found["log"]) >= names, name, head, len(found["log"]), names, whole)
            final[chain].update(head=head, log=len(found["log"]), names=names, file=whole)
        for (chain, step), op in steps.items():
            stored = max([op["end"]] + [fault["end"] for fault in self.faults if meets(op, fault, 2)]) + 5
            self.keeps(op, final[chain]["file"] >= step, "close", 1, stored)
        for op in filter(went_well, self.ops["look"]):
            writer, shown, kept = steps[op["chain"], op["step"]], op["shown"], final[op["chain"]]
            if not self.check(3, "a look shows bytes that were written there", isinstance(shown, int), op, writer):
                continue
            if op["wanted"] == op["step"] and (kept["file"] >= op["step"] or self.confirmed(writer) < op["start"]):
                self.check(2, "a mount shows a close that has returned", shown >= op["step"], op, writer)
            if writer["in_run"] and not op["in_run"]:
                self.check(142, "what an outsider has seen of a run survives", kept[op["part"]] >= shown, op, writer, kept)
            elif op["in_run"] and self.told(op) < NEVER:
                self.check(143, "what a run had seen before it spoke survives", kept[op["part"]] >= shown, op, writer, kept, self.told(op))

    def runs(self) -> None:
        for group in self.groups.values():
            self.notes["runs that ended with 125"] += group["in_run"] and group["status"] == 125
            if group["in_run"] and not self.is_struck(group["node"], group["start"], group["end"]) and not self.is_in_long_trouble(group):
                self.check(145, "a run on a mount that lives has its command's status", group["status"] == 0, group)
        for op in filter(went_well, self.ops["tell"]):
            if op["channel"] != "udp" and self.groups[op["group"]]["status"] == 0:
                self.check(145, "a run that succeeds has delivered all that it sent", op["id"] in self.heard, op)

    def databases(self) -> None:
        commits = {op["id"]: op for op in self.ops["commit"]}
        for name, found in self.audit["databases"].items():
            self.check(56, "a database is intact", found["integrity"] == "ok" and found["last"][2:] == [0, ACCOUNTS], name, found["integrity"], found["last"])
            places, holders = {id: place for place, id, _ in found["ledger"]}, {place: id for place, id, _ in found["ledger"]}
            for (before, previous, _), (place, id, after) in itertools.pairwise(found["ledger"]):
                self.check(56, "transactions form one series", place == before + 1 and after == previous and id in commits, name, place, id, after, previous)
            own = [op for op in commits.values() if op["database"] == name]
            for op in own:
                rival = commits.get(holders.get(op["saw"][0] + 1)) if "saw" in op else None
                self.keeps(op, op["id"] in places, "commit", 56, rival["end"] if rival else NEVER)
                if op["end"] < NEVER and "saw" not in op:
                    self.check(56, "a transaction that was refused has no effect", op["id"] not in places, op)
            returned = sorted((op["end"], places[op["id"]], op["id"]) for op in own if went_well(op) and op["id"] in places)
            times, newest = [end for end, _, _ in returned], [(0, ""), *itertools.accumulate(((place, id) for _, place, id in returned), max)]
            for op in (op for kind in ("query", "snapshot", "commit") for op in self.ops[kind] if op["database"] == name and "saw" in op):
                (place, id, *sums), (owed, by) = op["saw"], newest[bisect.bisect_left(times, op["start"])]
                self.check(56, "a transaction sees one state", sums == [0, ACCOUNTS] and op.get("again", op["saw"]) == op["saw"] and (id in commits or not place), op)
                rule = "a second connection in a process" if op.get("is_twin") else "a transaction"
                self.check(56, f"{rule} sees every commit that had returned", place >= owed, op, commits.get(by))
                if id in commits and commits[id]["node"] != op["node"] and (not op["in_run"] or self.told(op) < NEVER):
                    self.check(56, "a commit that another mount has read survives", places.get(id) == place, op, commits[id])

    def merges(self) -> None:
        for merge in self.events["merge"]:
            number, attempts = merge["merge"], merge["attempts"]
            merged, saves = three_way(merge["base"], merge["ours"], merge["theirs"], merge["side"]), [op for op in self.ops["save"] if op["merge"] == number]
            brief = {name: merge[name] for name in ("merge", "node", "argv", "attempts")}
            self.notes["merges that were run again"] += len(attempts) > 1
            for attempt in attempts:
                if not attempt["was_killed"] and not self.is_struck(merge["node"], attempt["start"], attempt["end"]) and not self.is_in_long_trouble(attempt):
                    has_no_store = attempt["status"] == 7 and any(fault["name"] == "outage" and meets(fault, attempt) for fault in self.faults)
                    self.check(64, "a merge on a mount that lives ends with 0 or 8", attempt["status"] in (0, 8) or has_no_store, brief)
            if not self.check(383, "running a merge again finishes it", attempts[-1]["status"] == (8 if merged is None else 0), brief):
                continue
            for where, found in ("on another mount", merge["seen"]), ("after a crash", self.audit["merged"].get(str(number), {})):
                wanted = dict(merge["ours"] if merged is None else merged)
                found = {path: what for path, what in found.items() if not path.endswith(".new")}
                for op in saves:
                    path, saved = op["path"], f"saved-{op['path']} 644"
                    # A descriptor that is opened before its file is replaced, and written long afterwards, writes to the old file.
                    if went_well(op) and not (op["in_place"] and op["written"] - op["start"] > .5):
                        self.check(382, "a merge loses no save", saved == found.get(path), where, op, found.get(path), brief)
                    if found.get(path) in (saved, merge["ours"][path], "empty 644" * (not went_well(op))):
                        wanted[path] = found[path]
                wrong = {path: (found.get(path), wanted.get(path)) for path in {*found, *wanted} if found.get(path) != wanted.get(path)}
                self.check(381, f"a merge gives the three-way result, {where}", not wrong, wrong, brief)
            for op in (op for op in self.ops["glance"] if op["merge"] == number and went_well(op)):
                old, new = (merge[side].get(op["path"], "absent").split()[0] for side in ("ours", "theirs"))
                is_due = merged and any(attempt["status"] == 0 and attempt["end"] < op["start"] for attempt in attempts)
                is_in_new_tree = op["path"].startswith("new/") and op["tree_was_there"] and not self.is_struck(merge["node"], op["start"], op["end"])
                self.check(381, "a merge changes each file and new tree in one step", op["shown"] in ([new] if is_due or is_in_new_tree else [old, new]), op, brief)

    def is_in_long_trouble(self, op: Facts) -> bool:
        return any(fault["end"] - fault["start"] > PATIENCE and meets(fault, op, 3) and op["end"] > fault["start"] + PATIENCE for fault in self.faults)

    def errors(self) -> None:
        """A program that has outlived its daemon or a lapse may go on failing. Any other needs a long fault, or a mount that cannot save what it syncs."""
        for op in (op for ops in self.ops.values() for op in ops if op["end"] < NEVER):
            error = op.get("error") or op.get("status") or ""
            self.check(56, "SQLite finds no damage", not str(error).startswith(("SQLITE_CORRUPT", "SQLITE_NOTADB", "SQLITE_CONSTRAINT")), op)
            if str(error).startswith("SQLITE_BUSY") or error == "SQLITE_PROTOCOL" and op["database"] not in HOMES:
                self.notes["transactions that were told to try again"] += 1
            elif error and (self.is_struck(op["node"], self.groups[op["group"]]["start"], op["end"]) or self.is_in_long_trouble(op)):
                self.notes["failed operations on a mount that had died or lapsed, or in a fault of over 30 s"] += 1
            elif error == "SQLITE_IOERR_FSYNC" and op["end"] - op["start"] > QUESTION and any(fault["name"] == "cut" and meets(fault, op) for fault in self.faults):
                self.notes["syncs that a mount with no store did not answer"] += 1
            else:
                is_upgrade = any(fault["name"] == "upgrade" and op["node"] in fault["nodes"] and meets(fault, op, 1) for fault in self.faults)
                self.check(*((155, "an upgrade fails no call") if is_upgrade else (64, "no call fails on a mount that lives")), not error, op)

    def operating(self) -> None:
        for lapse in self.events["lapse"]:
            near = [fault for fault in self.faults if meets(fault, lapse)]
            own = [fault for fault in near if lapse["node"] in fault["nodes"]]
            is_listed = any(fault["end"] - fault["start"] > PATIENCE or fault["text"].endswith("both") for fault in own) or own and len(near) > 1
            self.check(71, "a mount lapses only after a long stall, a whole cut or two faults", is_listed, lapse, *near)
        for stop in self.events["stop"]:
            self.check(450, "a mount stops only after its own kill or lapse", self.is_struck(stop["node"], stop["start"], stop["end"]), stop)
        for event in self.events["settled"]:
            self.check(68, "every mount and database works again within 75 s of a fault", event["has_recovered"], event)
        self.check(79, "no program hangs", not self.events["hung"], *self.events["hung"])
        for event in self.events["command"]:
            if event["name"] != "gc" or not any(meets(fault, event, 35) for fault in self.faults):
                self.check({"fsck": 84, "gc": 85, "upgrade": 155, "rejoin": 76, "umount": 81}[event["name"]], f"tarn {event['name']} succeeds", event["status"] == 0, event)
        for event in self.events["searched"]:
            if self.begun["encrypted"]:
                self.check(420, "no name or byte is in the store or a cache in the clear", event["files"] and not event["clear"], event["clear"][:5])
            self.notes[f"of {event['files']} files in the store and the caches, those that show a file's name or bytes"] = len(event["clear"])
