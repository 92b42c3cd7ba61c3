"""Short scenes in which a fault comes straight after a program's last call, before its mount would store anything unasked.

A scene plays in a directory of its own, on a guest mount that does nothing else and on a witness, which is one of the busy mounts.
Its `promise` operation is the one whose success binds: every later look at the directory must find what that operation expects.
The recorder is told when to strike and when to relent, through standard output, and answers through standard input.
"""
import contextlib
import fcntl
import json
import mmap
import os
import random
import sqlite3
import struct
import subprocess
import sys
import threading
import time
from os import O_APPEND, O_CREAT, O_RDWR, O_TRUNC, O_WRONLY

from client import Failed, History, checked, libc, scene_state

BEFORE = {"dir/file": "old", "dir/new": "new", "lock": ""}
# Each change, as a call and as what it does to BEFORE.
CHANGES = {
    "rename": (lambda top: os.rename(f"{top}/dir/new", f"{top}/dir/file"), {"dir/file": "new", "dir/new": None}),
    "unlink": (lambda top: os.unlink(f"{top}/dir/file"), {"dir/file": None}),
    "link": (lambda top: os.link(f"{top}/dir/file", f"{top}/dir/link"), {"dir/link": "old"}),
    "truncate": (lambda top: os.truncate(f"{top}/dir/file", 1), {"dir/file": "o"}),
    "chmod": (lambda top: os.chmod(f"{top}/dir/file", 0o600), {"dir/file": "old (private)"}),
    "move": (lambda top: (os.rename(f"{top}/dir", f"{top}/aside"), os.mkdir(f"{top}/dir")), None),
}
# Commits one update, and stays in the middle of another. With so small a cache, pages go to the database before the transaction ends.
UPDATER = """
import sqlite3, sys, time
database = sqlite3.connect(sys.argv[1], isolation_level=None)
logs = [open(f"{sys.argv[1]}.{number}.log", "wb", buffering=0) for number in range(4)]  # which are closed between the database and its journal
database.executescript(f"{sys.argv[2]}; pragma cache_size = 5; update t set id = 1; begin; update t set id = 2")
for log in logs:
    log.write(b"half-way")
print(flush=True)
time.sleep(600)
"""
ROWS = 200


def sql(path, statement):
    try:
        with contextlib.closing(sqlite3.connect(path, timeout=30, isolation_level=None)) as database:
            return database.execute(statement).fetchall()
    except sqlite3.Error as error:
        raise Failed(error.sqlite_errorname)


class Actor(History):
    def __init__(self, plan, part):
        super().__init__(f"{plan['home']}/history/{plan[part]['life']}.0.scene{plan['number']}", plan["zero"])
        self.key = f"scenes/{plan['number']}"
        self.top = f"{plan[part]['point']}/{self.key}"

    @contextlib.contextmanager
    def step(self, kind="act", **facts):
        """A failed step ends the scene."""
        with self.op(kind, self.key, **facts):
            yield
        if self.failed:
            raise Failed

    def lock(self, name, family, fd, kind):
        if family == "flock":
            self.call(name, fcntl.flock, fd, {fcntl.F_RDLCK: fcntl.LOCK_SH, fcntl.F_WRLCK: fcntl.LOCK_EX, fcntl.F_UNLCK: fcntl.LOCK_UN}[kind])
        else:
            self.call(name, fcntl.fcntl, fd, fcntl.F_SETLKW if family == "fcntl" else fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", kind, 0, 0, 0, 0))

    def look(self):
        with self.step("scene"):
            self.note(answer=scene_state(self, self.top))


class Scene:
    def __init__(self, plan):
        self.guest, self.witness = Actor(plan, "guest"), Actor(plan, "witness")
        self.random = random.Random(f"{plan['seed']} {plan['number']}")

    def tell(self, word):
        print(word, flush=True)
        input()

    def prepare(self):
        witness = self.witness
        with witness.step():
            witness.call("mkdir", os.makedirs, f"{witness.top}/dir")
            for path, text in BEFORE.items():
                witness.write(fd := witness.open(f"{witness.top}/{path}", O_WRONLY | O_CREAT), text.encode())
                witness.call("fsync", os.fsync, fd)

    def choose(self, *names):
        call, effect = CHANGES[name := self.random.choice(names)]
        return name, call, {path: text for path, text in (BEFORE | (effect or {})).items() if text is not None}

    def sqlite(self):
        """SQLite commits with its default settings, and closes. The witness's query rolls back any journal that it finds."""
        guest, witness = self.guest, self.witness
        with witness.step():
            witness.call("sqlite", sql, f"{witness.top}/db", "create table t (id)")
        with guest.step("promise", how="sqlite", expect=BEFORE | {"db": [7]}):
            guest.call("sqlite", sql, f"{guest.top}/db", "insert into t values (7)")
        self.tell("strike")
        with witness.step():
            witness.call("sqlite", sql, f"{witness.top}/db", "select * from t")

    def killed_sqlite(self):
        """A program is killed in the middle of a transaction, for which the witness is waiting. Only the transaction before it stays."""
        def start():
            updaters.append(subprocess.Popen([sys.executable, "-c", UPDATER, f"{guest.top}/db", settings], stdout=subprocess.PIPE))
            if not updaters[0].stdout.readline():
                raise Failed(f"STATUS{updaters[0].wait()}")
        guest, witness, updaters = self.guest, self.witness, []
        journal = self.random.choice(["delete", "truncate", "persist", "wal"])
        settings = "pragma locking_mode = exclusive; " * (journal == "wal") + f"pragma journal_mode = {journal}; pragma synchronous = {self.random.choice(['off', 'off', 'normal', 'full'])}"
        with witness.step():
            witness.call("sqlite", sql, f"{witness.top}/db", f"create table t as with n(i) as (select 1 union all select i + 1 from n where i < {ROWS}) select 0 id, randomblob(1000) from n")
        with guest.step("promise", how="killed-sqlite", step=settings, expect={"db": [1] * ROWS}, partly=True):
            guest.call("sqlite", start)
        threading.Timer(.5, updaters[0].kill).start()
        with witness.step("scene"):
            witness.note(answer={"db": [id for id, in witness.call("sqlite", sql, f"{witness.top}/db", "select id from t")]})
        updaters[0].wait()
        self.tell("strike")

    def unlock(self):
        """A change to another file is made under an exclusive lock, which is then given up, made shared, or closed."""
        guest, witness = self.guest, self.witness
        name, change, expect = self.choose("rename", "unlink", "link", "truncate", "chmod")
        family, end = self.random.choice(["flock", "fcntl", "ofd"]), self.random.choice(["unlock", "downgrade", "close"])
        with guest.step("promise", how="release", step=f"{name} {family} {end}", expect=expect):
            guest.lock("lock", family, fd := guest.open(f"{guest.top}/lock", O_RDWR, keep=True), fcntl.F_WRLCK)
            guest.call(name, change, guest.top)
            guest.close(fd) if end == "close" else guest.lock(end, family, fd, fcntl.F_UNLCK if end == "unlock" else fcntl.F_RDLCK)
        self.tell("strike")
        with witness.step():
            witness.lock("lock", family, witness.open(f"{witness.top}/lock"), fcntl.F_RDLCK)

    def fsync(self):
        """The witness syncs or closes a file that it already had open, after the guest has changed it."""
        guest, witness = self.guest, self.witness
        (name, change, expect), end = self.choose("truncate", "chmod"), self.random.choice(["fsync", "close"])
        with witness.step():
            fd = witness.open(f"{witness.top}/dir/file", O_RDWR, keep=True)
        with guest.step():
            guest.call(name, change, guest.top)
        with witness.step("promise", how="sync", step=f"{name} {end}", expect=expect):
            witness.call(end, getattr(os, end), fd)
        self.tell("strike")

    def directory(self):
        """The witness syncs a directory in which the guest has changed a name."""
        guest, witness = self.guest, self.witness
        name, change, expect = self.choose("rename", "unlink", "link")
        with guest.step():
            guest.call(name, change, guest.top)
        with witness.step("promise", how="sync", step=f"{name} directory", expect=expect):
            witness.call("fsync-dir", os.fsync, witness.open(f"{witness.top}/dir"))
        self.tell("strike")

    def syncfs(self):
        """The guest changes files in four ways, keeps them all open, and syncs its filesystem through a directory."""
        guest = self.guest
        with guest.step():
            guest.write(guest.open(f"{guest.top}/mapped", O_WRONLY | O_CREAT), b"before")
        expect = BEFORE | {"dir/file": "rewritten", "dir/new": "new and more", "made": "made", "mapped": "stored"}
        with guest.step("promise", how="syncfs", expect=expect):
            mapping = guest.call("mmap", mmap.mmap, guest.open(f"{guest.top}/mapped", O_RDWR, keep=True), 0)
            self.held = mapping  # unmapping it would commit its file
            mapping[:] = b"stored"
            for path, flags, data in ("dir/file", O_TRUNC, b"rewritten"), ("dir/new", O_APPEND, b" and more"), ("made", O_CREAT, b"made"):
                guest.write(guest.open(f"{guest.top}/{path}", O_WRONLY | flags, keep=True), data)
            guest.call("syncfs", lambda fd: checked(libc.syncfs(fd)), guest.open(guest.top, keep=True))
        self.tell("strike")

    def removal(self):
        """The guest removes a file and stalls. The witness writes one of that name, and syncs it once the guest is back."""
        guest, witness = self.guest, self.witness
        name, change, _ = self.choose("unlink", "rename", "move")
        with guest.step():
            guest.call(name, change, guest.top)
        self.tell("strike")
        with witness.step("promise", how="rewrite-removed", step=name, expect={"dir/file": "result"}, partly=True):
            witness.write(fd := witness.open(f"{witness.top}/dir/file", O_WRONLY | O_CREAT | O_TRUNC), b"result")
            if name == "move":
                witness.call("fsync", os.fsync, fd)
            self.tell("relent")
            time.sleep(2)
            witness.call("fsync", os.fsync, fd)

    def play(self, name):
        with contextlib.suppress(Failed):
            self.prepare()
            getattr(self, name)()
            self.witness.look()
            self.tell("relent")
            time.sleep(1)
            self.witness.look()


if __name__ == "__main__":
    plan = json.loads(sys.argv[1])
    Scene(plan).play(plan["scene"])
