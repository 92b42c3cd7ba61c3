"""Starts a store, mounts and their programs, injects one fault after another, and writes down what it did in `events`."""
import contextlib
import ctypes
import errno
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import client
from rig import Rig, sh

# shared: contends for everything. apart: writes only in its own directories. beside: also makes its own names in shared ones.
# quiet: changes things and never syncs. reader: holds no write lease.
ROLES = ["shared", "shared", "shared", "apart", "quiet", "reader", "beside"]
READING = dict(look=6, hold=2, fetch=12, tail=4, follow=3, spy=3, send=10, execute=2, rewrite=4, slots=5, attributes=5, exchange=3)
WRITING = dict(solo=15, create=4, churn=10, open_log=3, probe=4)
CONTENDING = dict(touch=1.5, save=3, append=8, lock=4, claim=0, head=0, batch=.5, large=.008, database=.3, execute=4, rewrite=8, slots=10, attributes=10)
MEDDLING = dict(stage=0, store=.5, poke=5)
NEWCOMING = dict(lock=20, save=3, create=4, attributes=10, append=4)
QUIET = [dict(churn=20), dict(open_log=10), dict(defer=20)]
FLAGS = [["--rejoin"], ["--async-close"], ["--rejoin", "--async-close", "--frugal", "--threads", "4"], ["--async-close", "--frugal"]]

SHORT = ("kill:shared kill:steward kill:quiet kill:quiet kill:quiet kill:all blackout term:any handover clients flaky:15 outage:10 "
         "pause:shared:5 pause:steward:5 pause:steward+beside:5 pause:apart:5 cut:shared:8:peers cut:steward:8:any cut:shared:8:store cut:apart:8:both")
LONG = "pause:shared+reader:40 pause:steward:40 pause:apart+quiet:28 cut:shared:50:both outage:50"
LAST = "last:sqlite:pause last:unlock:kill last:fsync:kill last:directory:kill last:removal:pause"
PROFILES = {
    "mixed": f"{SHORT} {LONG} {LAST} newcomer:33",
    "last-calls": f"{LAST} {LAST} last:sqlite:kill last:sqlite:cut last:unlock:pause last:unlock:cut last:fsync:pause last:directory:cut last:removal:cut newcomer:33 newcomer:10 "
                  "last:syncfs:kill last:syncfs:pause last:syncfs:cut",
    "short": SHORT,
    "flags": f"{SHORT} pause:shared+shared+shared:40 pause:shared:5 pause:shared:5 cut:shared:8:both cut:shared:50:both",
    "fast-log": f"{SHORT} outage:10 blackout outage:50 pause:steward:40",
    "load": "kill:shared kill:steward kill:all handover clients flaky:15 outage:10 pause:steward:5 cut:shared:8:any pause:shared+reader:40",
    "lapses": "pause:shared:5 pause:shared:3 pause:steward:5 cut:shared:5:peers cut:shared:5:both pause:steward+beside:5 pause:beside+apart:5",
    "overlaps": "pause:apart:4&outage:40 cut:apart:10:both&kill:steward pause:beside:8&handover pause:beside:8&kill:steward pause:apart:20&term:steward "
                "flaky:15&pause:steward:5 flaky:15&kill:steward&pause:apart:5 flaky:15&handover&cut:shared:5:any pause:shared:5&pause:steward:5 "
                "outage:8&pause:apart:10 outage:8&kill:steward cut:shared:8:peers&cut:shared:8:store clients&pause:steward:5 outage:8&term:shared "
                "flaky:8&last:sqlite:kill last:removal:pause&handover last:unlock:pause&kill:steward",
    "aimed": "cut:reader:6:both cut:shared:8:both cut:apart:8:peers pause:apart:8&handover pause:beside:8&handover pause:apart:8&term:steward "
             "pause:shared:5 kill:steward clients flaky:10 outage:8",
    "rough": "pause:reader:6 pause:steward:6 pause:shared+reader:8 kill:reader term:reader walled:drop walled:reject slow:20:700 slow:20:1700 slow:20:1700&kill:steward "
             "last:killed_sqlite:kill last:killed_sqlite:pause last:killed_sqlite:cut quota:pause quota:cut quota:pause quota:cut",
    "wires": "fray:steward:10:resets fray:shared:10:resets fray:apart+beside:10:resets fray:steward:10:loss fray:beside:10:loss fray:steward:10:large fray:apart:10:large "
             "fray:steward:8:deaf fray:beside:8:mute fray:steward:8:pair stutter:steward:12 stutter:apart+beside:12 stutter:all:12 restart:3 restart:1&kill:steward",
    "keepers": "kill:shared kill:apart kill:steward kill:steward pause:apart:4 pause:steward:4 pause:reader:5 cut:reader:5:both cut:shared:5:peers cut:shared:5:store "
               "cut:shared:5:both cut:apart:5:both cut:beside:5:both cut:steward:5:both pause:shared+apart:36 pause:steward:36 handover",
    "races": "clients handover rest:30",
    # The quiet mount renames in every third life. Six kills end two of those, so that one ends alone wherever `kill:all` falls.
    "self-test": "kill:quiet " * 6 + "kill:all outage:10 pause:apart:5 handover pause:shared+shared+shared+reader:35 clients "
                 "last:sqlite:kill last:unlock:kill last:fsync:kill last:removal:pause last:killed_sqlite:kill last:syncfs:kill quota:pause",
}
AIMED, KEEPERS = ("aimed", "rough", "self-test"), ("keepers", "self-test")
REWRITER = """
import errno, os, sys
path, how = sys.argv[1:]
file = open(path, "wb")
if how == "duplicate":  # as a shell does
    os.close(os.dup(file.fileno()))
written = file.write(b"r" * (4 << 20) * (how == "half"))
print(flush=True)
sys.stdin.read()
try:
    with file:
        file.write(b"r" * ((8 << 20) - written))
except OSError as error:
    print(errno.errorcode[error.errno])
"""


def outer_pid(inner, namespace):
    """The number here of the process that has the number `inner` in a pid namespace."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "ns/pid").samefile(namespace) and re.search(rf"^NSpid:.*\s{inner}$", (process / "status").read_text(), re.M):
                return int(process.name)
    raise LookupError(f"no process {inner} in {namespace}")


class Node:
    def __init__(self, number, role, flags):
        self.number, self.name, self.role, self.flags = number, f"m{number}", role, flags
        self.life, self.lives, self.clients, self.is_steward, self.lapsed_at, self.revivals = None, 0, None, False, None, 0
        self.is_contained = False  # its daemon cannot see its programs
        self.is_rejoined = False  # after a lapse it gets `tarn rejoin`, and not a new mount


class Run:
    def __init__(self, options, home):
        self.options, self.home, self.zero = options, Path(home), time.monotonic()
        self.rig, self.random = Rig(options.tarn, home), random.Random(options.seed)
        self.events, self.numbers, self.views, self.ending = open(self.home / "events", "a", buffering=1), itertools.count(1), [], threading.Event()
        roles = (ROLES + ["shared"] * options.mounts)[:options.mounts]
        flagged = {"flags": len(roles), "self-test": 1}.get(options.profile, 0)
        self.nodes = [Node(n, role, FLAGS[n % len(FLAGS)] if n < flagged and role not in ("quiet", "reader") else []) for n, role in enumerate(roles)]
        for node in self.nodes if options.profile in KEEPERS else ():
            node.is_contained, node.is_rejoined = node.role == "reader" and options.profile == "keepers", not node.flags and (options.profile == "keepers" or node.number == 1)
        self.guest = Node(len(roles), "shared", [])  # mounted only for a scene, or as an outage ends
        if options.encrypted:
            self.rig.env["TARN_KEY"] = os.urandom(32).hex()
        self.racers = [node for node in self.nodes if node.role == "shared"][:client.RACERS]

    def now(self):
        return time.monotonic() - self.zero

    def event(self, kind, **facts):
        self.events.write(json.dumps(dict(kind=kind, t=self.now()) | facts) + "\n")

    def thread(self, function, *args):
        def guarded():
            try:
                function(*args)
            except Exception:
                self.event("broken", why=traceback.format_exc())
        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def command(self, *argv, timeout=150):
        start = self.now()
        try:
            done = self.rig.tarn(*argv, prefix=self.rig.host("tools"), timeout=timeout)
            status, said = done.returncode, (done.stdout + done.stderr)[-400:]
        except subprocess.TimeoutExpired:
            status, said = "timeout", ""
        facts = dict(name=argv[0], argv=list(map(str, argv)), start=start, t=self.now(), status=status, said=said)
        self.event("command", **facts)
        return facts

    def play(self):
        options, rig, home = self.options, self.rig, self.home
        (home / "history").mkdir()
        (home / "board").write_bytes(bytes(8 * client.COLUMNS * (len(self.nodes) + 1)))
        self.board = client.board(home)
        rig.compile(client.HELPERS, "-shared", "-fPIC").rename(home / "helpers.so")
        self.template = rig.compile(client.PROGRAM).rename(home / "program").read_bytes()
        self.uring = ctypes.CDLL(home / "helpers.so").ring_write(-1, None, 0, 0) == 0
        client.seed_tree(home / "seed", self.template)
        for key in range(client.KEYS):
            os.setxattr(home / f"seed/attributes/{key}", "user.id", b"1")
            os.utime(home / f"seed/attributes/{key}", ns=(1, 1))
        if fast := options.profile == "fast-log":
            rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log-store", "--profile", "express")
        rig.start("--keep", "off", "--from", home / "seed", *["--log", "s3://logs/v"] * fast)
        self.stores = [rig.env["AWS_ENDPOINT_URL"]] + [rig.env.get("TARN_LOG_ENDPOINT_URL")] * fast  # the last one takes the commits
        for name in [node.name for node in self.nodes] + [self.guest.name, "tools"]:
            rig.host(name)
        self.event("begun", **vars(options), uring=self.uring, unix=time.time() - self.now())
        self.thread(self.watch_lag)
        self.start(self.nodes[0], lambda point: rig.tarn("rebuildable", point / "new/deferred", check=True))
        self.each(self.start, self.nodes[1:])
        for node in self.nodes + [self.guest]:
            self.thread(self.watch, node)
        time.sleep(5)
        self.rest(20 if options.profile == "load" else 3)
        chores = [self.thread(self.collect), self.thread(self.copy)]
        deck = (options.faults or PROFILES[options.profile]).replace(",", " ").split()
        for fault in self.deal(deck):
            print(f"{self.now():6.1f} {fault}", flush=True)
            self.struck, threads = [], []
            for name, *args in (part.split(":") for part in fault.split("&")):
                time.sleep(self.random.uniform(.2, 3) * bool(threads))
                threads.append(self.thread(getattr(self, name), *args))
            for thread in threads:
                thread.join()
            self.settle()
        self.struck = []
        self.ending.set()
        for chore in chores:
            chore.join()
        self.kill("all", again=False)
        self.audit()
        self.event("ended")

    def deal(self, deck):
        """The whole deck once, or as much of it, again and again, as fits in the minutes asked for."""
        while True:
            for fault in self.random.sample(deck, len(deck)):
                if self.options.minutes and self.now() > self.options.minutes * 60:
                    return
                yield fault
            if not self.options.minutes:
                return

    def each(self, function, nodes):
        with ThreadPoolExecutor(max(1, len(nodes))) as pool:
            list(pool.map(function, nodes))

    # Mounts and their programs.

    def programs(self, node):
        if node is self.guest:
            return self.guest_programs
        if node.role == "quiet":
            return QUIET[node.lives % 3]
        programs = dict(READING) if node.role == "reader" else READING | WRITING
        if node in self.racers:
            programs |= CONTENDING | {f"grow-{family}": 0 for family in client.GROWN} | (dict(rotate=1, victim=.3) if node.number == 0 else {}) | MEDDLING
        elif node.role != "reader" and len(self.nodes) > 8:
            programs = dict(look=2, fetch=4, spy=1, attributes=1) | WRITING | dict(solo=3) | (dict(save=.3, append=.5) if node.role == "shared" else {})
        if node.role == "beside":
            programs["litter"] = 20
        if node.role in ("reader", "beside") or node.number == 1:
            programs |= {"listen-watch": 4, "listen-inotify": 4}
        if self.options.profile == "load" and node.role != "reader":
            writers = sum(other.role not in ("reader", "quiet") for other in self.nodes)
            programs |= dict(churn=1850 / writers, create=140 / writers, probe=230 / writers)
        if self.options.profile in AIMED:
            programs |= dict(reside=8, date=15, relink=8) | (dict(roam=1, stamp=2) if node in self.racers else {}) | (dict(shuffle=20) if node.role in ("apart", "beside") else {})
            programs |= {"overwrite-bulk": 1.5, "overwrite-page": 4} if node.number == 1 else dict(gulp=4, stare=20)
        if self.options.profile in KEEPERS and node.role != "reader":
            programs |= dict(serve=5) | (dict(burst=5) if node.number != 1 else {})
        if node.is_contained:
            programs = {name: rate for name, rate in programs.items() if name != "listen-inotify"} | dict(trespass=10, stare=20)
        if self.options.profile == "keepers" and node.number == 1:
            programs["overwrite-page"] = 4
        if self.options.profile == "lapses":
            programs |= dict(execute=30) | (dict(lock=30) if node in self.racers else {})
        return programs

    def start(self, node, prepare=None):
        cache, old = self.home / f"{node.name}.cache", self.home / f"{node.name}.old"
        choice = "empty" if not node.lives or self.wipe else self.random.choice(["empty", "kept", "old"])
        if choice != "kept" and cache.exists():
            cache.rename(spare := self.home / f"{node.name}.spare")
            if old.exists():
                old.rename(cache) if choice == "old" else shutil.rmtree(old)
            spare.rename(old)
        for attempt in range(8):
            start = self.now()
            try:
                prefix = self.rig.container() if node.is_contained else ()
                point = self.rig.mount(node.name, "--metrics-listen", "0.0.0.0:9400", "--cache-size", "60MB", *node.flags, prefix=prefix)
                if prefix:
                    self.rig.pids[node.name] = outer_pid(self.rig.pids[node.name], prefix[-1].removeprefix("--pid="))
                break
            except RuntimeError as error:
                self.event("unmountable", node=node.number, start=start, said=str(error))
        else:
            raise RuntimeError(f"{node.name} cannot be mounted")
        node.lapsed_at, node.revivals, node.lives, life = None, 0, node.lives + 1, next(self.numbers)
        self.event("mounted", life=life, node=node.number, role=node.role, flags=node.flags, cache=choice, start=start, programs=list(self.programs(node)),
                   is_contained=node.is_contained, is_rejoined=node.is_rejoined)
        if prepare:
            prepare(point)
        self.board[node.number * client.COLUMNS + client.STOP] = 0
        plan = dict(home=str(self.home), point=str(point), tarn=self.rig.binary, zero=self.zero, seed=self.options.seed, life=life, node=node.number, role=node.role,
                    flags=node.flags, mounts=len(self.nodes), uring=self.uring, programs=self.programs(node), pace=8 if self.options.profile == "races" else 1,
                    racers=len(self.racers), racer=self.racers.index(node) if node in self.racers else None)
        node.clients, node.life = subprocess.Popen([sys.executable, "-BS", client.__file__, json.dumps(plan)], start_new_session=True), life

    wipe = False

    def children(self, node):
        return [int(pid) for pid in Path(f"/proc/{node.clients.pid}/task/{node.clients.pid}/children").read_text().split()]

    def stop_clients(self, node):
        self.board[node.number * client.COLUMNS + client.STOP] = 1
        try:
            if node.clients.wait(50):
                self.event("broken", why=f"a program of {node.name} crashed; see `output`")
            self.event("stopped", life=node.life, hung=[])
        except subprocess.TimeoutExpired:
            self.event("stopped", life=node.life, hung=[Path(f"/proc/{pid}/wchan").read_text() for pid in self.children(node)])
            os.killpg(node.clients.pid, signal.SIGKILL)

    def unmount(self, node):
        self.stop_clients(node)
        life, start = node.life, self.now()
        done = self.rig.umount(node.name)
        self.event("unmounted", life=life, start=start, status=done.returncode, said=done.stderr[-300:])
        node.life = None
        self.rig.kill(node.name)

    def watch(self, node):
        """Asks a daemon's metrics whether it is the steward, and whether it has lapsed."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while not time.sleep(.4):
            with contextlib.suppress(OSError, KeyError, urllib.request.http.client.HTTPException):
                life, text = node.life, opener.open(f"http://10.200.0.{node.number + 2}:9400/metrics", timeout=1).read().decode()
                figures = {name: int(value) for name, value in re.findall(r"^tarn_(steward|lapsed|revivals_total)\{.*} (\d+)", text, re.M)}
                if life and life == node.life:
                    node.is_steward = figures["steward"]
                    if "--rejoin" in node.flags:
                        if figures["revivals_total"] > node.revivals:
                            node.revivals = figures["revivals_total"]
                            self.event("lapsed", life=life)
                        elif figures["lapsed"] and "needs `tarn rejoin`" in self.rig.log(node.name).rpartition("this mount has lapsed")[2]:
                            self.event("told", life=life)
                            self.rig.tarn("rejoin", self.home / node.name)
                    elif figures["lapsed"] and node.lapsed_at is None and figures["revivals_total"] >= node.revivals:
                        node.lapsed_at = self.now()
                        self.event("lapsed", life=life)

    def watch_lag(self):
        """A machine that starves its processes, or whose disk stalls, excuses waits by as much."""
        canary = os.open(self.home / "canary", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        while before := self.now():
            time.sleep(.05)
            os.write(canary, b"." * 100)
            if self.now() - before > .25:
                self.event("lag", start=before)

    def settle(self):
        """Lets a fault's effects show, and gives a lapsed mount some seconds of use before it is mounted again."""
        def mend(node):
            if not self.rig.alive(node.name):
                self.event("crashed", life=node.life)
                self.rig.kill(node.name)
                self.stop_clients(node)
            else:
                time.sleep(max(0, node.lapsed_at + 6 - self.now()))
                if node.is_rejoined and self.rejoin(node):
                    return
                self.unmount(node)
            self.start(node)
        time.sleep(5)
        while unwell := [node for node in self.nodes if node.lapsed_at is not None or not self.rig.alive(node.name)]:
            self.each(mend, unwell)
            time.sleep(2)

    def rejoin(self, node):
        start = self.now()
        done = self.rig.tarn("rejoin", self.home / node.name)
        self.event("rejoined", life=node.life, start=start, status=done.returncode, said=done.stderr[-300:])
        node.revivals += 1  # so that figures from before it do not pass for another lapse
        node.lapsed_at = None
        return not done.returncode

    # Faults.

    def pick(self, whom):
        picked = []
        for word in whom.split("+"):
            free = [node for node in self.nodes if node not in picked + self.struck]
            fitting = [node for node in free if word in ("all", "any", node.role) or word == "steward" and node.is_steward]
            picked += fitting if word == "all" else [self.random.choice(fitting or free)]
        self.struck += picked
        return picked

    @contextlib.contextmanager
    def fault(self, name, nodes=(), **facts):
        """A fault may act from `start` to `t`, and is sure to from `firm` to `until`."""
        facts |= dict(name=name, lives=[node.life for node in nodes], steward=any(node.is_steward for node in nodes), start=self.now())

        def hold(seconds):
            facts["firm"] = self.now()
            time.sleep(float(seconds))
            facts["until"] = self.now()
        yield hold
        self.event("fault", **facts)

    def rest(self, seconds):
        with self.fault("rest") as hold:
            hold(seconds)

    def kill(self, whom, again=True, then=None):
        nodes = self.pick(whom)
        with self.fault("kill", nodes):
            for node in nodes:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(self.rig.pids[node.name], signal.SIGKILL)
            for node in nodes:
                self.rig.kill(node.name)
        if then:
            then()
        self.each(self.stop_clients, nodes)
        for node in nodes:
            node.life = None
        if again:
            time.sleep(self.random.choice([0, 0, 3]))
            self.wipe = whom == "all"
            self.each(self.start, nodes)
            self.wipe = False

    def blackout(self):
        """Kills every mount while the store is silent, so that no write in flight can land."""
        with contextlib.ExitStack() as outage:
            hold = outage.enter_context(self.fault("outage", commits=True))
            outage.callback(self.rig.control, self.stores[-1], silent=False)
            self.rig.control(self.stores[-1], silent=True)
            hold(self.random.choice([.3, 1, 4]))
            self.kill("all", then=outage.close)

    def term(self, whom):
        node, = self.pick(whom)
        with self.fault("term", [node]):
            os.kill(self.rig.pids[node.name], signal.SIGTERM)
            deadline = self.now() + 60
            while self.rig.alive(node.name) and self.now() < deadline:
                time.sleep(.02)
        self.event("terminated", life=node.life, hung=self.rig.alive(node.name))
        self.rig.kill(node.name)
        self.stop_clients(node)
        node.life = None
        self.start(node)

    def handover(self):
        node, = self.pick("steward")
        with self.fault("handover"):
            self.unmount(node)
        self.start(node)

    def clients(self):
        """Kills programs, wherever they are in their work."""
        with self.fault("clients"):
            for _ in range(60):
                node = self.random.choice(self.racers)
                with contextlib.suppress(OSError, IndexError):
                    os.kill(self.random.choice(self.children(node)), signal.SIGKILL)
                time.sleep(.1)

    def pause(self, whom, seconds):
        nodes = self.pick(whom)
        with self.fault("pause", nodes) as hold:
            for node in nodes:
                self.rig.pause(node.name)
            if float(seconds) > 34:
                threading.Timer(32, self.thread, (self.command, "gc", self.rig.url)).start()
            hold(seconds)
            for node in nodes:
                self.rig.resume(node.name)

    def cut(self, whom, seconds, what):
        nodes, what = self.pick(whom), self.random.choice(["peers", "store", "both"]) if what == "any" else what
        with self.fault("cut", nodes, what=what) as hold:
            for node in nodes:
                self.rig.cut(node.name, peers=what != "store", store=what != "peers")
            hold(seconds)
            for node in nodes:
                self.rig.heal(node.name)

    def fray(self, whom, seconds, how):
        """A network that fails in part. It excuses what a cut does."""
        nodes = self.pick(whom)
        other = f"10.200.0.{self.pick('beside')[0].number + 2}" if how == "pair" else None
        inward, outward = {
            "resets": ["tcp flags & (syn | rst) == 0 numgen random mod 100 < 2 reject with tcp reset"] * 2,
            "loss": ["numgen random mod 100 < 15 drop"] * 2,
            "large": ["meta length > 1200 drop"] * 2,  # as with a wrong MTU: heartbeats pass, and data does not
            "deaf": ["drop", "accept"],
            "mute": ["accept", "drop"],
            "pair": [f"ip saddr {other} drop", f"ip daddr {other} drop"],
        }[how]
        with self.fault("cut", nodes + self.struck[-1:] * bool(other), what="both" if how in ("deaf", "mute") else "part", how=how) as hold:
            for node in nodes:
                sh(*self.rig.host(node.name), "nft", f"""table ip fray {{
                    chain i {{ type filter hook input priority 0; iifname eth0 {inward}; }}
                    chain o {{ type filter hook output priority 0; oifname eth0 {outward}; }}
                }}""")
            hold(seconds)
            for node in nodes:
                self.rig.heal(node.name)

    def stutter(self, whom, seconds):
        """Pauses of about the length that gets a mount suspended, with only moments between them."""
        def shake(node):
            while self.now() < end:
                self.rig.pause(node.name)
                time.sleep(self.random.uniform(.3, 2.6))
                self.rig.resume(node.name)
                time.sleep(self.random.uniform(.01, .5))
        nodes, end = self.pick(whom), self.now() + float(seconds)
        with self.fault("pause", nodes, how="stutter") as hold:
            hold(0)
            self.each(shake, nodes)

    def restart(self, seconds):
        """Kills the store, whose port then refuses connections, and starts it again."""
        rig, address = self.rig, self.stores[0].removeprefix("http://")
        with self.fault("outage", how="killed", commits=len(self.stores) == 1) as hold:
            os.kill(rig.pids["store"], signal.SIGKILL)
            hold(seconds)
            store = subprocess.Popen([rig.binary, "store", "--dir", self.home / "store", "--listen", address, "--no-sync", "--latency-ms", "20-80"], stdout=subprocess.PIPE, env=rig.env)
            rig.pids["store"] = store.pid
            assert store.stdout.readline()

    def outage(self, seconds):
        stores, how = self.random.sample(self.stores, self.random.randint(1, len(self.stores))), self.random.choice(["down", "silent"])
        with self.fault("outage", how=how, commits=self.stores[-1] in stores) as hold:
            for store in stores:
                self.rig.control(store, **{how: True})
            hold(seconds)
            for store in stores:
                self.rig.control(store, **{how: False})

    def last(self, scene, blow):
        """Plays one of scenes.py on the guest, and kills, pauses or cuts that mount at the moment that the scene names."""
        guest, rig, self.guest_programs = self.guest, self.rig, {}
        witness = self.random.choice([node for node in self.racers if node not in self.struck and not node.is_steward] or self.racers)
        self.struck.append(witness)
        self.start(guest)
        plan = dict(home=str(self.home), zero=self.zero, seed=self.options.seed, scene=scene, number=next(self.numbers),
                    **{part: dict(life=node.life, point=str(self.home / node.name)) for part, node in dict(guest=guest, witness=witness).items()})
        actor = subprocess.Popen([sys.executable, "-BS", Path(__file__).with_name("scenes.py"), json.dumps(plan)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

        def answer():
            print(file=actor.stdin, flush=True)
        if actor.stdout.readline():
            with self.fault(blow, [guest], **dict(what="both") if blow == "cut" else {}) as hold:
                getattr(rig, blow)(guest.name)
                answer()
                hold(0 if blow == "kill" else 4)
                relents = blow != "kill" and actor.stdout.readline()
                if blow != "kill":
                    (rig.resume if blow == "pause" else rig.heal)(guest.name)
            while relents or actor.stdout.readline():
                relents = answer()
        if actor.wait():
            self.event("broken", why=f"the scene {scene} crashed; see `output`")
        self.dismiss()

    def newcomer(self, seconds):
        """The guest is mounted as an outage ends, and finds the store a moment before the others do."""
        self.guest_programs = NEWCOMING
        with self.fault("outage", how="down", commits=True) as hold:
            for store in self.stores:
                self.rig.control(store, down=True)
            hold(float(seconds) - 1)
            self.each(lambda node: self.rig.cut(node.name, peers=False), self.nodes)
            for store in self.stores:
                self.rig.control(store, down=False)
            arrival = self.thread(self.start, self.guest)
            time.sleep(self.random.uniform(.2, .8))
            self.each(lambda node: self.rig.heal(node.name), self.nodes)
        arrival.join()
        time.sleep(5)
        self.dismiss()

    def dismiss(self):
        guest = self.guest
        if guest.name in self.rig.pids and self.rig.alive(guest.name):
            time.sleep(1.5)  # for a lapse to show in its metrics
            return self.unmount(guest)
        if guest.name in self.rig.pids:
            self.event("crashed", life=guest.life)
            self.rig.kill(guest.name)
        self.stop_clients(guest)
        guest.life = None

    def flaky(self, seconds):
        rates = dict(lost_reply_rate=.1, late_write_rate=.1, error_rate=.05, throttle_rate=.05, conflict_rate=.05)
        with self.fault("flaky") as hold:
            for store in self.stores:
                self.rig.control(store, **rates)
            hold(seconds)
            for store in self.stores:
                self.rig.control(store, **dict.fromkeys(rates, 0))

    def slow(self, seconds, milliseconds):
        """Like a flaky store, a slow one excuses waits and no error."""
        with self.fault("flaky", latency=milliseconds) as hold:
            for store in self.stores:
                self.rig.control(store, latency_ms=milliseconds)
            hold(seconds)
            for store in self.stores:
                self.rig.control(store, latency_ms="20-80")

    def walled(self, verdict):
        """A machine whose firewall drops or rejects all connections with the mounts tries to mount and to clean up. That excuses nothing."""
        rig, mounts = self.rig, "10.200.0.2-10.200.0.254"
        sh(*rig.host("walled"), "nft", f"""table ip wall {{
            chain i {{ type filter hook input priority 0; iifname eth0 ip saddr {mounts} tcp flags syn / syn,ack {verdict}; }}
            chain o {{ type filter hook output priority 0; oifname eth0 ip daddr {mounts} tcp flags syn / syn,ack {verdict}; }}
        }}""")
        with self.fault("walled", how=verdict):
            with contextlib.suppress(RuntimeError):
                rig.mount("walled")
                rig.umount("walled")
                rig.kill("walled")
            rig.tarn("gc", rig.url, prefix=rig.host("walled"))
        rig.heal("walled")

    def quota(self, blow):
        """On a small volume of its own, a mount stalls in a rewrite while another tries to take the file's room. The file is then finished."""
        def outcome(work, *args):
            try:
                work(*args)
            except OSError as error:
                return errno.errorcode[error.errno]
        rig, url, names = self.rig, f"{self.rig.url}-quota{next(self.numbers)}", self.random.sample(["rewriter", "filler", "bystander"], 3)
        limit, data, how = 10 << 20, b"o" * (8 << 20), self.random.choice(["open", "duplicate", "half"])
        rig.tarn("create", url, "--quota", limit, check=True)
        points = {name: rig.mount(name, url=url) for name in names}  # the first is the steward
        (points["rewriter"] / "file").write_bytes(data)
        # In a process of its own, since every program that this one starts would close a copy of the descriptor, and so commit the file.
        rewriter = subprocess.Popen([sys.executable, "-BSc", REWRITER, points["rewriter"] / "file", how], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        rewriter.stdout.readline()
        time.sleep(1)
        getattr(rig, blow)("rewriter")
        time.sleep(self.random.uniform(0, 5))
        filled = outcome((points["filler"] / "other").write_bytes, data)
        (rig.resume if blow == "pause" else rig.heal)("rewriter")
        rewritten = rewriter.communicate()[0].decode().strip() or None
        self.event("quota", how=how, blow=blow, steward=names[0], limit=limit, filled=filled, rewritten=rewritten,
                   whole=(points["bystander"] / "file").read_bytes() == b"r" * len(data), used=sum(path.stat().st_size for path in points["bystander"].iterdir()))
        for name in names:
            rig.umount(name)
            rig.kill(name)

    # What goes on beside the faults, and after them.

    def collect(self):
        while not self.ending.wait(self.random.uniform(15, 40)):
            self.command("gc", self.rig.url)

    def copy(self):
        for how in itertools.cycle(["snapshot", "fork", "export"]):
            if self.ending.wait(self.random.uniform(10, 25) * (1 + len(self.views) / 3)):
                return
            life, url = next(self.numbers), self.rig.url
            argument, place = {"snapshot": (f"s{life}", f"{url}@s{life}"), "fork": (f"{url}{life}",) * 2, "export": (self.home / f"export{life}",) * 2}[how]
            done = self.command(how, url, argument)
            if done["status"] == 0:
                self.views.append((life, place, done))

    def audit(self):
        """Reads the volume from a mount with no cache, and then each copy once the volume has been cleaned up."""
        def read(life, place, done):
            history = client.History(self.home / f"history/{life}.0.audit", self.zero)
            self.event("view", life=life, name=done["name"], start=done["start"], end=done["t"])
            if done["name"] == "export":
                return client.audit(place, history, self.template)
            try:
                point = self.rig.mount(name := f"view{life}", "--cache-size", "0", url=place)
            except RuntimeError as error:
                return self.event("unmountable", life=life, start=self.now(), said=str(error))
            client.audit(point, history, self.template)
            self.rig.umount(name)
        self.event("auditing")
        for store in self.stores:
            self.rig.control(store, latency_ms="0-1")
        self.command("fsck", self.rig.url, "--data")
        read(next(self.numbers), self.rig.url, dict(name="final", start=self.now(), t=self.now()))
        self.command("gc", self.rig.url)
        self.command("fsck", self.rig.url, "--data")
        for view in self.views:
            read(*view)
