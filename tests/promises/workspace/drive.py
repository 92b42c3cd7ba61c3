"""Starts four mounts and their programs, strikes them while forks are merged, and writes down in `events` what it did and what runs told it."""
import argparse
import contextlib
import ctypes
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import threading
import time
import traceback
import urllib.request
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import programs
from programs import SLOTS, Facts
from rig import Rig

MNT_FORCE = 1
FLAGS = [[], [], ["--rejoin", "--restart"], ["--rejoin", "--restart"]]
# A number is a mount's. `/after` strikes as a merge returns, and `/killed` first kills the merge. Otherwise the fault comes during the merge.
DECKS = {
    "short": "kill:0 kill:1/after kill:2 kill:3 kill:steward upgrade:0 upgrade:1 upgrade:3/killed upgrade:steward pause:1:5 pause:2:5 pause:steward:5/killed "
             "cut:1:6:both cut:3:6:peers cut:0:6:store cut:steward:6:both outage:8 flaky:8 blackout/after blackout",
    "long": "pause:1:36 pause:3:36 cut:2:45:both outage:45 vanish:1 vanish:steward/after blackout",
    "overlaps": "outage:6&kill:3 outage:6&kill:1 outage:6&pause:1:8 flaky:8&upgrade:1 flaky:8&kill:steward pause:1:5&kill:steward pause:3:5&upgrade:steward "
                "cut:3:6:both&kill:steward cut:1:6:store&kill:2 upgrade:0&upgrade:3 pause:0:5&pause:3:5 blackout",
    "self-test": "kill:1/after kill:3 upgrade:1 pause:2:4 outage:5 rest:1/killed rest:1 blackout",
}
CONTESTED = ["r0", "r1", "r2", "r3"]
BASE = [("write", name, f"base-{name}", 2000) for name in [*(f"f{n}" for n in range(9)), *CONTESTED, "large", "old/0", "old/1", "both/0", "both/1"]]
THEIRS = [*(("write", name, f"fork-{name}", 9000) for name in ["f0", "f1", "f2", "f3", *CONTESTED, "new/0", "new/1", "new/2", "both/0"]),
          ("write", "large", "fork-large", 900000), ("remove", "f4"), ("rename", "f5", "both/5"), ("chmod", "f6", 0o755), ("link", "link", "f1"), ("remove", "old")]
OURS = [("write", "f7", "target-f7", 500), ("write", "both/1", "target-both", 500), ("write", "added", "target-added", 500), ("remove", "f8")]
SIDES = [("--ours", True), ("--theirs", True), ("", False), ("--ours", False), ("", True)]  # and whether both sides change f0


class Node:
    def __init__(self, number: int) -> None:
        self.number, self.name, self.flags = number, f"m{number}", FLAGS[number]
        self.is_up, self.lapses = threading.Event(), 0
        self.groups: dict[bool, subprocess.Popen[bytes]] = {}


class Driver:
    def __init__(self, options: argparse.Namespace, home: Path) -> None:
        self.options, self.home, self.zero = options, home, time.monotonic()
        self.rig, self.random = Rig(options.tarn, home), random.Random(options.seed)
        self.events = os.open(home / "events", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.nodes, self.numbers, self.ending = [Node(n) for n in range(len(FLAGS))], itertools.count(1), threading.Event()
        self.dead: set[Node] = set()
        (home / "history").mkdir()
        (home / "board").write_bytes(bytes(8 * (SLOTS + len(FLAGS) + 1)))
        self.board = programs.board(str(home))

    def now(self) -> float:
        return time.monotonic() - self.zero

    def event(self, kind: str, **facts: Any) -> None:
        os.write(self.events, f"{json.dumps({'kind': kind, 'end': self.now()} | facts)}\n".encode())

    def thread(self, function: Callable[..., None], *args: Any) -> threading.Thread:
        def guarded() -> None:
            try:
                function(*args)
            except Exception:  # noqa: BLE001 The record must say that it is incomplete.
                self.event("broken", why=traceback.format_exc())
        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def command(self, *argv: Any, node: Node | None = None) -> None:
        start, done = self.now(), self.rig.tarn(*argv, timeout=300)
        self.event("command", name=argv[0], node=node and node.number, start=start, status=done.returncode, said=(done.stdout + done.stderr)[-400:])

    def program(self, verb: str, point: Path, **plan: Any) -> list[str]:
        plan |= {"home": str(self.home), "point": str(point), "zero": self.zero, "seed": self.options.seed}
        return [sys.executable, "-BS", programs.__file__, verb, json.dumps(plan)]

    def ask(self, verb: str, point: Path, **plan: Any) -> Any:
        return json.loads(subprocess.run(self.program(verb, point, **plan), stdout=subprocess.PIPE, check=True, timeout=300).stdout)

    def play(self) -> None:
        rig, seed = self.rig, self.home / "seed"
        for folder in "chains", "databases", "merged":
            (seed / folder).mkdir(parents=True)
        for database in programs.DATABASES:
            with contextlib.closing(sqlite3.connect(seed / "databases" / database, isolation_level=None)) as connection:
                connection.executescript(programs.SCHEMA)
        if self.options.encrypted:
            rig.env["TARN_KEY"] = os.urandom(32).hex()
        rig.start("--from", seed)
        for name in [node.name for node in self.nodes] + ["fork", "audit"]:
            rig.host(name)
        self.event("begun", **vars(self.options), flags=FLAGS, unix=time.time() - self.now())
        self.thread(self.listen, socket.create_server(("127.0.0.1", 7000)))
        datagrams = socket.socket(type=socket.SOCK_DGRAM)
        datagrams.bind(("127.0.0.1", 7000))
        self.thread(self.hear, iter(lambda: datagrams.recv(1000), b""))
        for node in self.random.sample(self.nodes, len(self.nodes)):
            self.mount(node)
        chores = [self.thread(self.employ, node, in_run) for node in self.nodes for in_run in (False, True)] + [self.thread(self.collect)]
        deck = (self.options.faults or DECKS[self.options.deck]).replace(",", " ").split()
        for turn, card in enumerate(self.random.sample(deck, len(deck))):
            if self.options.minutes and self.now() > self.options.minutes * 60:
                break
            print(f"{self.now():6.1f} {card}", flush=True)
            self.turn(card, *SIDES[turn % len(SIDES)])
        self.ending.set()
        self.strike("blackout")
        for chore in chores:
            chore.join()
        self.audit()
        self.event("ended")

    # Mounts, their programs, and what those tell.

    def mount(self, node: Node) -> None:
        self.rig.mount(node.name, "--metrics-listen", "0.0.0.0:9400", "--cache-size", "60MB", *node.flags)
        node.is_up.set()

    def figure(self, node: Node, name: str) -> int:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError):
            text = opener.open(f"http://10.200.0.{node.number + 2}:9400/metrics", timeout=5).read().decode()
            return int(re.findall(rf"^tarn_{name}\{{.*}} (\d+)", text, re.MULTILINE)[0])
        return 0

    def employ(self, node: Node, in_run: bool) -> None:
        """Starts one group of programs after another."""
        chance, point = random.Random(f"{self.options.seed} {node.number} {in_run}"), self.home / node.name
        while not self.ending.is_set():
            if not node.is_up.wait(.2):
                continue
            group, defers, start = next(self.numbers), in_run and chance.random() < .5, self.now()
            argv = self.program("work", point, group=group, node=node.number, in_run=in_run, until=start + chance.uniform(3, 25), port=7000,
                                slot=4 * node.number + 2 * in_run, stop=SLOTS + node.number)
            gate = [self.rig.binary, "run", str(point), *["--defer-fsync"] * defers, "--"] * in_run
            if gate and self.options.ungated:
                gate = [self.rig.binary, "batch", str(point), "--"]
            with open(self.home / "errors", "ab") as errors:
                process = subprocess.Popen(gate + argv, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=errors, start_new_session=True)
            node.groups[in_run] = process
            self.hear(process.stdout or [])
            self.event("group", group=group, node=node.number, in_run=in_run, defers=defers, start=start, status=process.wait())
            time.sleep(.3 * bool(process.returncode))

    def listen(self, server: socket.socket) -> None:
        while True:
            self.thread(self.hear, server.accept()[0].makefile("rb"))

    def hear(self, lines: Iterable[bytes]) -> None:
        with contextlib.suppress(ConnectionResetError):
            for line in lines:
                self.event("heard", id=line.decode().strip())

    def dismiss(self, node: Node) -> None:
        """Asks a mount's programs to end, and waits for that."""
        node.is_up.clear()
        self.board[SLOTS + node.number] = 1
        time.sleep(.3)
        for process in list(node.groups.values()):
            try:
                process.wait(60)
            except subprocess.TimeoutExpired:
                self.event("hung", node=node.number)
                os.killpg(process.pid, signal.SIGKILL)
        self.board[SLOTS + node.number] = 0

    def collect(self) -> None:
        while not self.ending.wait(30):
            self.command("gc", self.rig.url)

    # Faults.

    def strike(self, text: str, node: Node | None = None) -> None:
        """A fault may act from `start` to `end`, and is sure to from `firm` to `until`."""
        name, *args = text.split(":")
        facts: Facts = {"name": name, "text": text, "nodes": [node.number] if node else list(range(len(FLAGS))) * (name == "blackout"), "start": self.now()}

        def hold(seconds: float | str) -> None:
            facts["firm"] = self.now()
            time.sleep(float(seconds))
            facts["until"] = self.now()
        getattr(self, name)(hold, *([node, *args[1:]] if node else args))
        self.event("fault", **facts)

    def daemon(self, node: Node) -> int:
        self.rig.pids[node.name] = int((self.home / f"{node.name}.pid").read_text())
        return self.rig.pids[node.name]

    def rest(self, hold: Callable[[Any], None], seconds: str) -> None:
        hold(seconds)

    def kill(self, _: Callable[[Any], None], node: Node) -> None:
        """Kills the daemon alone. Its programs live on."""
        os.kill(self.daemon(node), signal.SIGKILL)
        if "--restart" not in node.flags:
            node.is_up.clear()
            self.dead.add(node)

    def crash(self, node: Node) -> None:
        """Ends a machine's programs, daemon and sentinel, none of which gets a word out."""
        node.is_up.clear()
        family = [daemon := self.daemon(node)] + [int(pid) for path in Path(f"/proc/{daemon}/task").glob("*/children") for pid in path.read_text().split()]
        for number, pids in (signal.SIGSTOP, family), (signal.SIGKILL, [-process.pid for process in node.groups.values()] + family[::-1]):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
        # A crash would take the kernel too. Without this, a daemon that was calling its own mount can stay, as the known issues say.
        ctypes.CDLL(None).umount2(bytes(self.home / node.name), MNT_FORCE)
        self.dead.add(node)

    def vanish(self, hold: Callable[[Any], None], node: Node) -> None:
        self.rig.cut(node.name)
        self.crash(node)
        hold(5)
        self.rig.heal(node.name)

    def blackout(self, hold: Callable[[Any], None]) -> None:
        """Every machine crashes while the store is silent, so that no write in flight can land, and loses its cache."""
        self.rig.control(silent=True)
        hold(self.random.choice([.05, .5, 2]))
        for node in self.nodes:
            self.crash(node)
        time.sleep(.3)
        self.rig.control(silent=False)
        for node in self.nodes if not self.ending.is_set() else ():
            shutil.rmtree(self.home / f"{node.name}.cache", ignore_errors=True)

    def upgrade(self, _: Callable[[Any], None], node: Node) -> None:
        self.command("upgrade", self.home / node.name, node=node)

    def pause(self, hold: Callable[[Any], None], node: Node, seconds: str) -> None:
        self.daemon(node)
        self.rig.pause(node.name)
        hold(seconds)
        with contextlib.suppress(ProcessLookupError):
            self.rig.resume(node.name)

    def cut(self, hold: Callable[[Any], None], node: Node, seconds: str, what: str) -> None:
        self.rig.cut(node.name, peers=what != "store", store=what != "peers")
        hold(seconds)
        self.rig.heal(node.name)

    def outage(self, hold: Callable[[Any], None], seconds: str) -> None:
        how = self.random.choice(["down", "silent"])
        self.rig.control(**{how: True})
        hold(seconds)
        self.rig.control(**{how: False})

    def flaky(self, hold: Callable[[Any], None], seconds: str) -> None:
        rates = {"lost_reply_rate": .1, "late_write_rate": .1, "error_rate": .05, "throttle_rate": .05, "conflict_rate": .05}
        self.rig.control(**rates)
        hold(seconds)
        self.rig.control(**dict.fromkeys(rates, 0))

    def mend(self, node: Node, since: float) -> None:
        """Does what an operator would: mounts a dead mount again, or has a lapsed or stopped one rejoin once its programs have ended."""
        is_lapsed = node not in self.dead and self.figure(node, "lapsed")
        if (lapses := self.rig.log(node.name).count("this mount has lapsed")) > node.lapses:
            node.lapses = lapses
            self.event("lapse", node=node.number, start=since)
        elif is_lapsed:
            self.event("stop", node=node.number, start=since)
        if node in self.dead:
            self.dismiss(node)
            subprocess.run(["umount", "-l", self.home / node.name], capture_output=True, timeout=60, check=False)
            self.mount(node)
            self.dead.remove(node)
        elif is_lapsed:
            self.dismiss(node)
            if self.figure(node, "lapsed"):
                self.command("rejoin", self.home / node.name, node=node)
            node.is_up.set()

    def has_recovered(self, since: float) -> bool:
        """Whether every group has taken a step since then, and some mount has committed to each database."""
        wanted = {f"{slot}" for slot in range(SLOTS) if self.board[slot] == self.marks[slot]} | set(programs.DATABASES)
        for path in (self.home / "history").iterdir():
            if path.suffix in (".bank", ".visit") and path.stat().st_mtime > time.time() - (self.now() - since):
                lines = [json.loads(line) for line in path.read_text().split("\n")[:-1]]
                wanted -= {first["database"] for first, second in itertools.pairwise(lines)
                           if first.get("kind") == "commit" and first["start"] > since and second["id"] == first["id"] and "error" not in second}
        return not wanted

    def settle(self, since: float) -> None:
        time.sleep(2)
        self.marks, start, has_recovered = list(self.board), self.now(), False
        while not has_recovered and self.now() < start + 75:
            with ThreadPoolExecutor(len(self.nodes)) as pool:
                list(pool.map(lambda node: self.mend(node, since), self.nodes))
            time.sleep(.5)
            has_recovered = self.has_recovered(start)
        self.event("settled", start=since, waited=self.now() - start, has_recovered=has_recovered)

    # Each turn has one fault, or two at once, and one merge.

    def turn(self, card: str, side: str, conflicts: bool) -> None:
        text, _, timing = card.partition("/")
        rig, merge = self.rig, next(self.numbers)
        top, url = f"merged/{merge}", f"{rig.url}-{merge}"
        base = self.ask("edit", self.home / self.random.choice(self.nodes).name, top=top, edits=BASE)
        rig.tarn("fork", rig.url, url, check=True)
        theirs = self.ask("edit", rig.mount("fork", *self.random.choice(FLAGS[:2]), url=url), top=top, edits=THEIRS)
        self.command("umount", self.home / "fork")
        ours = self.ask("edit", self.home / self.random.choice(self.nodes).name, top=top, edits=OURS + [("write", "f0", "target-f0", 500)] * conflicts)
        blows = self.aim(text)
        target = blows[0][1] if blows[0][1] and self.random.random() < .7 else self.random.choice(self.nodes)
        witness = self.random.choice([node for node in self.nodes if node is not target])
        point, stop, group, start = self.home / target.name, SLOTS + len(FLAGS), next(self.numbers), self.now()
        argv = [rig.binary, "run", str(point), "--"] * (self.random.random() < .3)
        argv += [rig.binary, "merge", url, str(self.random.choice([point, point / top])), *side.split()]
        self.board[stop] = 0
        racer = subprocess.Popen(self.program("race", self.home / witness.name, group=group, merge=merge, top=top, stop=stop, until=start + 12,
                                              contested=CONTESTED * (side == "--ours")))
        attempts: list[Facts] = []

        def attempt(kill_after: float | None = None) -> None:
            began, process = self.now(), subprocess.Popen(argv, env=rig.env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            try:
                said = process.communicate(timeout=kill_after or 200)[0]
            except subprocess.TimeoutExpired:
                process.kill()
                said = process.communicate()[0]
            attempts.append({"start": began, "end": self.now(), "status": process.returncode, "was_killed": bool(kill_after), "said": said[-500:]})
        first = self.thread(attempt, self.random.uniform(.3, 2) if timing == "killed" else None)
        first.join(None if timing else self.random.uniform(.2, 2))
        since, threads = self.now(), []
        for blow in blows:
            time.sleep(self.random.uniform(.2, 3) * bool(threads))
            threads.append(self.thread(self.strike, *blow))
        for thread in threads:
            thread.join()
        self.board[stop] = 1
        self.event("group", group=group, node=witness.number, in_run=False, defers=False, start=start, status=racer.wait(120))
        self.settle(since)
        first.join()
        refusal = 8 if conflicts and not side else 0
        for _ in range(2):
            if attempts[-1]["status"] != refusal:
                attempt()
        self.event("merge", merge=merge, node=target.number, side=side, base=base, theirs=theirs, ours=ours, attempts=attempts, argv=argv[1:],
                   seen=self.ask("edit", self.home / witness.name, top=top, edits=[]))

    def aim(self, text: str) -> list[tuple[str, Node | None]]:
        """Each fault with its mount. The steward is any free mount if another fault has taken it."""
        whom = {part: part.split(":")[1] for part in text.split("&") if part.split(":")[0] in ("kill", "vanish", "upgrade", "pause", "cut")}
        free = [node for node in self.nodes if str(node.number) not in whom.values()]
        steward = next((node for node in free if self.figure(node, "steward")), free[0])
        return [(part, None if part not in whom else steward if whom[part] == "steward" else self.nodes[int(whom[part])]) for part in text.split("&")]

    def audit(self) -> None:
        """Reads the volume from a mount with no cache, and looks for its files' bytes and names in the store and the caches."""
        self.rig.control(latency_ms="0-1")
        self.command("fsck", self.rig.url, "--data")
        self.event("audit", **self.ask("audit", self.rig.mount("audit", "--cache-size", "0")))
        self.command("umount", self.home / "audit")
        self.command("gc", self.rig.url)
        self.command("fsck", self.rig.url, "--data")
        self.rig.kill("store")
        files = [path for top in [self.home / "store", *self.home.glob("m?.cache")] for path in top.rglob("*") if path.is_file()]
        self.event("searched", files=len(files), clear=[str(path.relative_to(self.home)) for path in files if programs.MARKER.encode() in path.read_bytes()])
