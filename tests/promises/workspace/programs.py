"""The programs of the workspace check. Each writes down an operation before it begins, and again when it ends.

    programs.py work PLAN     a group of programs, in a run or outside one, for some seconds
    programs.py race PLAN     saves files and reads others while a merge goes on
    programs.py edit PLAN     changes a tree durably, and prints its state
    programs.py audit PLAN    prints the state of the whole volume
"""
import contextlib
import errno
import hashlib
import itertools
import json
import mmap
import os
import random
import shutil
import socket
import sqlite3
import stat
import sys
import time
import traceback
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Facts = dict[str, Any]
MARKER = "in-the-clear"  # in every file and in many names, to be looked for in an encrypted volume's store
RECORD, STEPS, ACCOUNTS = 64, 10**6, 200
SLOTS = 16  # on the board: two chains for each of two groups on each of four mounts
HOMES = tuple(f"home-{node}" for node in range(4))  # WAL admits one mount at a time, and each keeps connections to one of these
DATABASES = (*HOMES, "guest")  # every mount visits the last, which often has no connection
SCHEMA = f"""
pragma journal_mode = wal;
create table ledger (place integer primary key, id text, after text, padding);
insert into ledger values (0, 'first', '', '');
create table accounts (id integer primary key, balance, padding);
with n(i) as (select 0 union all select i + 1 from n where i < {ACCOUNTS - 1}) insert into accounts select i, 0, randomblob(300) from n;
"""


def content(label: str, size: int) -> bytes:
    start = f"{MARKER} {label} {size} ".encode()
    return start + hashlib.shake_128(start).digest(size - len(start))


def label_of(data: bytes) -> str:
    """The label of the write that made exactly these bytes, or else "empty" or "garbled"."""
    with contextlib.suppress(ValueError):
        _, label, size, _ = data.split(b" ", 3)
        if int(size) == len(data) and content(label.decode(), len(data)) == data:
            return label.decode()
    return "garbled" if data else "empty"


def load(path: str | Path) -> str:
    try:
        return label_of(Path(path).read_bytes())
    except FileNotFoundError:
        return "absent"


def save(path: str | Path, data: bytes, flags: int = os.O_CREAT, syncs: bool = False) -> None:
    fd = os.open(path, os.O_WRONLY | flags, 0o644)
    try:
        if os.write(fd, data) < len(data):
            raise OSError(errno.EIO, "a short write")
        if syncs:
            os.fsync(fd)
    finally:
        os.close(fd)


def sync_directory(path: str | Path) -> None:
    fd = os.open(path, os.O_RDONLY)
    try:
        os.fsync(fd)
    finally:
        os.close(fd)


def tree(top: str | Path) -> dict[str, str]:
    state = {}
    for path in sorted(Path(top).rglob("*")):
        mode = path.lstat().st_mode
        what = f"link {path.readlink()}" if stat.S_ISLNK(mode) else "directory" if stat.S_ISDIR(mode) else f"{load(path)} {stat.S_IMODE(mode):o}"
        state[str(path.relative_to(top))] = what
    return state


def board(home: str) -> memoryview:
    """Where each group posts its last step. It is shared memory, which a run does not hold."""
    with open(f"{home}/board", "r+b") as file:
        return memoryview(mmap.mmap(file.fileno(), 0)).cast("q")


class Program:
    def __init__(self, plan: Facts, name: str) -> None:
        self.plan, self.name = plan, f"{plan['group']}.{name}"
        self.history = os.open(f"{plan['home']}/history/{self.name}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.random, self.board = random.Random(f"{plan['seed']} {self.name}"), board(plan["home"])
        self.numbers, self.has_failed = itertools.count(), False
        self.sockets: dict[str, socket.socket] = {}

    def now(self) -> float:
        return time.monotonic() - self.plan["zero"]

    def is_at_work(self) -> bool:
        return self.now() < self.plan["until"] and not self.board[self.plan["stop"]]

    def nap(self, most: float) -> None:
        until = self.now() + self.random.uniform(0, most)
        while (left := until - self.now()) > 0:
            time.sleep(min(left, .3))
            if not self.is_at_work():
                return

    @contextlib.contextmanager
    def op(self, kind: str, **facts: Any) -> Iterator[Facts]:
        """An error ends the operation, and is part of its record."""
        name = f"{self.name}.{next(self.numbers)}"
        os.write(self.history, f"{json.dumps(dict(id=name, kind=kind, start=self.now(), **facts))}\n".encode())
        result: Facts = {"id": name}
        try:
            yield result
        except OSError as error:
            result["error"] = errno.errorcode[error.errno or errno.EIO]
        except sqlite3.Error as error:
            result["error"] = error.sqlite_errorname
        self.has_failed = "error" in result
        os.write(self.history, f"{json.dumps(result | {'end': self.now()})}\n".encode())

    def tell(self) -> None:
        """Says something to the recorder, which vouches for all that the run has done and seen so far."""
        if not self.plan["in_run"]:
            return
        channel = self.random.choice(["output", "tcp", "udp"])
        with self.op("tell", channel=channel) as op:
            line = f"{op['id']}\n".encode()
            if channel == "output":
                os.write(1, line)
                return
            if channel not in self.sockets:
                self.sockets[channel] = socket.socket(type=socket.SOCK_STREAM if channel == "tcp" else socket.SOCK_DGRAM)
                self.sockets[channel].connect(("127.0.0.1", self.plan["port"]))
            self.sockets[channel].sendall(line)

    def spool(self) -> None:
        """Makes only new files, which in a run never wait for the store, and so are the most often lost."""
        self.chain(is_spool=True)

    def chain(self, is_spool: bool = False) -> None:
        """Step N sets `head` to N, appends to `log` and makes the file N. An error ends the chain, and another begins. Spools are odd."""
        for chain in itertools.count(self.plan["group"] * 1000 + is_spool, 2):
            top = f"chains/{MARKER}-{chain}"
            for step in itertools.count(1):
                if not self.is_at_work():
                    return
                record, syncs = content(f"{chain}:{step}", RECORD), self.random.random() < (.002 if is_spool else .05)
                with self.op("step", chain=chain, step=step, syncs=syncs):
                    if step == 1:
                        os.mkdir(top)
                    if not is_spool:
                        if step == 1 or self.random.random() < .5:
                            save(f"{top}/next", record)
                            os.rename(f"{top}/next", f"{top}/head")
                        else:
                            save(f"{top}/head", record, 0)
                        save(f"{top}/log", record, os.O_CREAT | os.O_APPEND)
                    save(f"{top}/{step}", content(f"{chain}:{step}", self.random.choice([RECORD, 700, 5000, 40000])), syncs=syncs)
                if self.has_failed:
                    time.sleep(.3)
                    break
                self.board[self.plan["slot"] + is_spool] = chain * STEPS + step
                if self.random.random() < .3:
                    self.tell()
                self.nap(.15)

    def follow(self) -> None:
        """Looks at the last step of some chain, or at the next."""
        slot = 0
        while self.is_at_work():
            self.nap(.3 if self.has_failed else .03)
            slot = self.random.randrange(SLOTS) if self.random.random() < .05 else slot
            chain, step = divmod(self.board[slot], STEPS)
            if not step:
                continue
            top, part = f"chains/{MARKER}-{chain}", self.random.choice(["file", "file", "names"] + ["head", "log"] * 3 * (chain % 2 == 0))
            wanted = step + (part == "file" and self.random.random() < .5)
            with self.op("look", chain=chain, step=step, part=part, wanted=wanted) as op:
                op["shown"] = self.look(top, chain, part, wanted)
            if self.random.random() < .1:
                self.tell()

    @staticmethod
    def look(top: str, chain: int, part: str, wanted: int) -> int | str:
        """The step that this part shows, which is 0 if it is not there; or else what is wrong with it."""
        try:
            if part == "log":
                size = os.stat(f"{top}/log").st_size
                return size // RECORD if size % RECORD == 0 else "garbled"
            if part == "names":
                steps = sorted(int(name) for name in os.listdir(top) if name.isdigit())
                return next((place for place, step in enumerate(steps) if step != place + 1), len(steps))
        except FileNotFoundError:
            return 0
        label = load(f"{top}/{'head' if part == 'head' else wanted}")
        if label == "absent" or label == "empty" and part == "file":
            return 0
        whose, _, step = label.partition(":")
        return int(step) if whose == str(chain) and (part == "head" or int(step) == wanted) else label

    def connect(self, database: str) -> sqlite3.Connection:
        return sqlite3.connect(f"databases/{database}", timeout=3, isolation_level=None)

    @staticmethod
    def query(connection: sqlite3.Connection) -> list[Any]:
        last = connection.execute("select place, id from ledger order by place desc limit 1").fetchall()
        return [*last[0], *connection.execute("select sum(balance), count(*) from accounts").fetchall()[0]]

    def transact(self, connection: sqlite3.Connection, database: str) -> None:
        synchronous = self.random.choice(["full", "full", "normal", "off"])
        with self.op("commit", database=database, synchronous=synchronous) as op:
            connection.executescript(f"pragma synchronous = {synchronous}; pragma wal_autocheckpoint = 60; begin immediate")
            op["saw"] = self.query(connection)
            connection.execute("insert into ledger values (?, ?, ?, ?)", (op["saw"][0] + 1, op["id"], op["saw"][1], MARKER))
            for change in 1, -1:
                connection.execute("update accounts set balance = balance + ? where id = ?", (change, self.random.randrange(ACCOUNTS)))
            connection.execute("commit")

    def visit(self) -> None:
        self.bank(is_home=False)

    def bank(self, is_home: bool = True) -> None:
        """Writes, reads and checkpoints. It keeps a connection to its mount's own database, until an error or for a while."""
        database = HOMES[self.plan["node"]] if is_home else "guest"
        while self.is_at_work():
            with self.op("connect", database=database):
                connection = self.connect(database)
            if self.has_failed:
                time.sleep(.3)
                continue
            for _ in range(self.random.randrange(40) if is_home else 1):
                if (choice := self.random.random()) < (.06 if is_home else .6):
                    self.transact(connection, database)
                    while not self.has_failed and self.random.random() < .7:
                        self.transact(connection, database)
                elif choice < .99:
                    with self.op("query", database=database) as op:
                        op["saw"] = self.query_once(connection)
                else:
                    with self.op("checkpoint", database=database):
                        connection.execute(f"pragma wal_checkpoint({self.random.choice(['passive', 'restart', 'truncate'])})").fetchall()
                if self.has_failed or not self.is_at_work():
                    break
                self.tell()
                self.nap(.3)
            connection.close()
            self.nap(.3 if is_home else 8)

    def query_once(self, connection: sqlite3.Connection) -> list[Any]:
        connection.execute("begin")
        saw = self.query(connection)
        connection.execute("commit")
        return saw

    def twins(self) -> None:
        """One connection keeps a snapshot, while another in the same process begins one transaction after another."""
        home = HOMES[self.plan["node"]]
        while self.is_at_work():
            with self.op("snapshot", database=home) as op, contextlib.closing(self.connect(home)) as first, contextlib.closing(self.connect(home)) as second:
                first.execute("begin")
                op["saw"], until = self.query(first), self.now() + self.random.uniform(.2, 4)
                while self.now() < until and self.is_at_work():
                    if self.random.random() < .01:
                        self.transact(second, home)
                    else:
                        with self.op("query", database=home, is_twin=True) as inner:
                            inner["saw"] = self.query_once(second)
                    if self.has_failed:
                        break
                    self.nap(.1)
                first.execute("pragma shrink_memory")  # so that it reads its snapshot's pages again
                op["again"] = self.query(first)
            self.nap(4)

    def race(self) -> None:
        """Saves each contested file once, and looks at what the merge replaces in one step."""
        top, saves = self.plan["top"], sorted((self.now() + self.random.uniform(0, 2.5), name) for name in self.plan["contested"])
        while self.is_at_work() or saves:
            if saves and saves[0][0] < self.now():
                name, in_place = saves.pop(0)[1], self.random.random() < .5
                with self.op("save", merge=self.plan["merge"], path=name, in_place=in_place) as op:
                    fd = os.open(f"{top}/{name}" + ".new" * (not in_place), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
                    try:
                        os.write(fd, content(f"saved-{name}", 3000))
                        op["written"] = self.now()
                    finally:
                        os.close(fd)
                    if not in_place:
                        os.rename(f"{top}/{name}.new", f"{top}/{name}")
                        sync_directory(top)
            path = self.random.choice(["f1", "f2", "f3", "large", "new/0", "new/2"])
            with self.op("glance", merge=self.plan["merge"], path=path) as op:
                op["tree_was_there"] = os.path.exists(f"{top}/new")
                op["shown"] = load(f"{top}/{path}")
            self.nap(.3 if self.has_failed else .02)


def work(plan: Facts) -> None:
    children = {}
    for name in "chain", "spool", "follow", "bank", "visit", "twins":
        if not (child := os.fork()):
            try:
                getattr(Program(plan, name), name)()
            except BaseException:  # noqa: BLE001 A child must not return into its parent's loop.
                traceback.print_exc()
                os._exit(1)
            os._exit(0)
        children[child] = name
    parent = Program(plan, "parent")
    while children:
        child, status = os.wait()
        with parent.op("exit", program=children.pop(child), status=os.waitstatus_to_exitcode(status)):
            pass


def edit(plan: Facts) -> dict[str, str]:
    top = Path(plan["top"])
    for verb, name, *rest in plan["edits"]:
        path = top / name
        if verb == "write":
            path.parent.mkdir(parents=True, exist_ok=True)
            save(path, content(*rest), os.O_CREAT | os.O_TRUNC)
        elif verb == "remove":
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        else:
            {"rename": path.rename, "chmod": path.chmod, "link": path.symlink_to}[verb](top / rest[0] if verb == "rename" else rest[0])
    if plan["edits"]:
        sync_directory(top)
    return tree(top)


def audit(plan: Facts) -> Facts:
    found: Facts = {"chains": {}, "databases": {}, "merged": {top.name: tree(top) for top in Path("merged").iterdir()}}
    for top in Path("chains").iterdir():
        log = (top / "log").read_bytes() if (top / "log").exists() else b""
        found["chains"][top.name.rpartition("-")[2]] = {
            "head": load(top / "head"), "log": [label_of(log[at:at + RECORD]) for at in range(0, len(log), RECORD)],
            "files": {path.name: load(path) for path in top.iterdir() if path.name.isdigit()}}
    for database in DATABASES:
        try:
            with contextlib.closing(sqlite3.connect(f"databases/{database}", timeout=45)) as connection:
                found["databases"][database] = {"integrity": connection.execute("pragma integrity_check").fetchone()[0], "last": Program.query(connection),
                                                    "ledger": connection.execute("select place, id, after from ledger order by place").fetchall()}
        except sqlite3.Error as error:
            found["databases"][database] = {"integrity": str(error), "last": [0, "first", 0, ACCOUNTS], "ledger": []}
    return found


if __name__ == "__main__":
    os.umask(0o022)
    given = json.loads(sys.argv[2])
    os.chdir(given["point"])
    if sys.argv[1] == "work":
        work(given)
    elif sys.argv[1] == "race":
        Program(given, "race").race()
    else:
        print(json.dumps({"edit": edit, "audit": audit}[sys.argv[1]](given)))
