"""Three mounts take turns, with two programs each, to move money between the accounts of a SQLite database in WAL mode, and audit it, through seeded faults.

Each audit must balance, agree with the list of transfers, and have every transfer that was confirmed before it began.
`SEEDS=1000-1010` tries other seeds.
"""
import contextlib
import itertools
import math
import os
import random
import threading
import time

from connections import Connection, FailedError

ACCOUNTS, MOUNTS = 12, ("a", "b", "c")
SCHEMA = (
    "pragma journal_mode = wal",
    "create table accounts (number integer primary key, balance, padding)",
    "create table transfers (client, serial, source, target, amount, padding, primary key (client, serial))",
    f"with recursive n(i) as (select 0 union select i + 1 from n limit {ACCOUNTS}) insert into accounts select i, 0, zeroblob(2500) from n",
)
WRONG_BALANCES = """select count(*) from accounts where balance !=
    (select total(amount) from transfers where target = number) - (select total(amount) from transfers where source = number)"""
SERIALS = "select client, max(serial), count(*) from transfers group by client"
DAMAGE = ("SQLITE_CORRUPT", "SQLITE_NOTADB", "SQLITE_CONSTRAINT", "SQLITE_ERROR")


class Bank:
    def __init__(self, rig, seed, *, may_lose_mounts):
        self.rig, self.seed, self.dice, self.may_lose_mounts = rig, seed, random.Random(seed), may_lose_mounts
        self.file, self.confirmed, self.numbers = f"bank-{seed}", {}, itertools.count()
        self.connections, self.at_work, self.is_over = {}, set(MOUNTS), False
        self.faults_ended, self.has_restarted, self.is_fork_due = {}, False, False
        self.commits, self.progress = dict.fromkeys(MOUNTS, 0), threading.Condition()

    def path(self, mount):
        return self.rig.home / mount / self.file

    def expect(self, holds, finding):
        if not holds and not self.is_over:
            self.is_over = True
            self.rig.expect(False, f"seed {self.seed}: {finding}")
            with self.progress:
                self.progress.notify_all()

    def audit(self, connection, where, confirmed, number=0):
        serials = {client: rest for client, *rest in connection.ask("begin", SERIALS, number=number)}
        wrong = connection.value(WRONG_BALANCES, number=number)
        connection.ask("commit", number=number)
        self.expect(wrong == 0, f"{wrong} balances on {where} disagree with the transfers")
        self.expect(all(last == count for last, count in serials.values()), f"the transfers on {where} have gaps")
        lacking = [client for client, last in confirmed.items() if serials.get(client, [0])[0] < last]
        self.expect(not lacking, f"{where} lacks confirmed transfers of the clients {lacking}")

    def transfer(self, connection, dice, mount, client):
        serial, amount = self.confirmed.get(client, 0) + 1, dice.randrange(1, 100)
        source, target = dice.sample(range(ACCOUNTS), 2)
        connection.ask("begin immediate", f"update accounts set balance = balance - {amount} where number = {source}",
                       f"insert into transfers values ({client}, {serial}, {source}, {target}, {amount}, randomblob({dice.choice([9, 9, 30000])}))",
                       f"update accounts set balance = balance + {amount} where number = {target}", "commit")
        with self.progress:
            self.confirmed[client] = serial
            self.commits[mount] += 1
            self.progress.notify_all()

    def take_turns(self):
        dice = random.Random(f"{self.seed} turns")
        for mount in itertools.cycle(MOUNTS):
            if self.is_over:
                return
            if mount in self.at_work:
                programs = [threading.Thread(target=self.serve, args=(mount, place, random.Random(dice.random())), daemon=True) for place in (0, 1)]
                for program in programs:
                    program.start()
                for program in programs:
                    program.join()

    def serve(self, mount, place, dice):
        """A program in a run defers its syncs, since its gate confirms nothing before that is durable."""
        is_in_run = place == 1 and mount != "a"
        prefix = [self.rig.binary, "run", "--defer-fsync", self.rig.home / mount, "--"] if is_in_run else []
        syncs = "full" if self.may_lose_mounts else dice.choice(["normal" if self.is_fork_due else "off", "normal", "full"])
        settings = (f"pragma synchronous = {syncs}", f"pragma wal_autocheckpoint = {dice.choice([20, 100, 1000])}",
                    f"pragma cache_size = {dice.choice([2, 2000])}", f"pragma mmap_size = {dice.choice([0, 0, 1 << 30])}")
        began, client = time.monotonic(), next(self.numbers)
        connection = self.connections[mount, place] = Connection(self.path(mount), prefix=prefix, options="mode=rw")
        try:
            connection.ask(*settings)
            steps = dice.choice([3, 10, 30])
            # A mount that is about to meet a fault keeps its connections.
            while not self.is_over and (steps > 0 or self.at_work == {mount}):
                self.step(connection, dice, mount, client)
                steps -= 1
            connection.close()
        except FailedError as error:
            print(f"{mount}: {error}", flush=True)
            is_excused = self.has_met(mount, began) or connection.is_killed
            is_excused |= self.has_met("full", began) and str(error).startswith(("SQLITE_FULL", "SQLITE_IOERR", "SQLITE_CANTOPEN"))
            # A file's next fsync reports the writes that a killed daemon has lost.
            is_excused |= self.has_restarted and str(error).startswith("SQLITE_IOERR_FSYNC")
            self.expect(is_excused and not str(error).startswith(DAMAGE), f"a program on {mount} got {error}")
            connection.kill()
            connection.process.wait()
            time.sleep(0.1)

    def step(self, connection, dice, mount, client):
        match dice.choices(["transfer", "audit", "long audit", "checkpoint", "rollback"], [12, 4, 1, 1, 1])[0]:
            case "transfer":
                self.transfer(connection, dice, mount, client)
            case "audit":
                self.audit(connection, mount, dict(self.confirmed))
            case "long audit":
                # The second connection shares the first one's lock where it can, and then asks the daemon for none.
                before = connection.ask("begin", SERIALS)
                time.sleep(dice.random() / 10)
                self.audit(connection, mount, dict(self.confirmed), number=1)
                self.expect(connection.ask(SERIALS) == before and connection.value(WRONG_BALANCES) == 0, f"a snapshot on {mount} has changed")
                connection.ask("commit")
            case "checkpoint":
                mode = dice.choice(["passive", "full", "restart", "truncate"])
                connection.ask("pragma busy_timeout = 50", f"pragma wal_checkpoint({mode})", "pragma busy_timeout = 60000")
            case "rollback":
                connection.ask("begin immediate", "update accounts set balance = 7, padding = randomblob(2500)", "rollback")

    def await_commits(self, mounts, count):
        with self.progress:
            goals = {mount: self.commits[mount] + count for mount in mounts}
            has_moved = self.progress.wait_for(lambda: self.is_over or all(self.commits[it] >= goals[it] for it in goals), 90)
        self.expect(has_moved, f"one of {mounts} has not made {count} transfers in 90 s")

    def has_met(self, fault, began):
        """Whether that fault has been going on at any time since `began`."""
        return self.faults_ended.get(fault, -math.inf) >= began

    @contextlib.contextmanager
    def excusing(self, fault):
        """A fault lasts until every mount has made a transfer again."""
        self.faults_ended[fault] = math.inf
        yield
        self.at_work = set(MOUNTS)
        self.await_commits(MOUNTS, 1)
        self.faults_ended[fault] = time.monotonic()

    def kill_program(self, mount):
        self.connections[mount, 0].kill()

    def kill_mount(self, mount):
        with self.excusing(mount):
            doomed, others = [self.connections[mount, place] for place in (0, 1)], set(MOUNTS) - {mount}
            self.rig.kill(mount)
            self.at_work = others
            for connection in doomed:
                connection.kill()
            self.await_commits(others, 1)
            mount_one(self.rig, mount)

    def restart(self, mount):
        with self.excusing(mount):
            self.has_restarted = True
            self.rig.restart(mount)
            self.rig.tarn("rejoin", self.rig.home / mount, check=True)

    def upgrade(self, mount):
        self.rig.tarn("upgrade", self.rig.home / mount, check=True)
        self.rig.pids[mount] = int((self.rig.home / f"{mount}.pid").read_text())
        self.await_commits([mount], 4)

    def pause(self, mount):
        self.rig.pause(mount)
        time.sleep(self.dice.uniform(0.5, 4))
        self.rig.resume(mount)

    def cut(self, mount):
        self.rig.cut(mount, store=self.dice.random() < 0.5)
        time.sleep(self.dice.uniform(0.5, 4))
        self.rig.heal(mount)

    def fill(self, mount):
        with self.excusing("full"):
            filler = self.rig.home / mount / "filler"
            with open(filler, "wb", buffering=0) as file, contextlib.suppress(OSError):
                while file.write(bytes(1 << 16)):
                    pass
            time.sleep(1.5)
            filler.unlink()
            time.sleep(1.5)

    def fork(self, _):
        confirmed, name = dict(self.confirmed), f"fork-{self.seed}-{next(self.numbers)}"
        self.rig.tarn("fork", self.rig.url, f"s3://b/{name}", check=True)
        self.audit_afresh(name, confirmed if self.may_lose_mounts else {}, url=f"s3://b/{name}")

    def audit_afresh(self, name, confirmed, url=None):
        self.rig.mount(name, url=url)
        with contextlib.closing(Connection(self.path(name))) as connection:
            self.audit(connection, name, confirmed)
            self.expect(connection.value("pragma integrity_check") == "ok", f"the database on {name} is damaged")
        self.rig.umount(name)

    def run(self, faults):
        Connection(self.path("a"), *SCHEMA).close()
        turns = threading.Thread(target=self.take_turns, daemon=True)
        turns.start()
        self.await_commits(MOUNTS, 3)
        for fault in self.dice.sample(faults, len(faults)):
            mount = self.dice.choice({"kill_mount": MOUNTS[:2], "restart": MOUNTS[2:]}.get(fault, MOUNTS))
            if not self.is_over:
                print(f"{time.time():.2f} seed {self.seed}: {fault} {mount}, after {self.commits}", flush=True)
                # To SQLite a fork is a loss of power, which a database need not survive while any connection skips its syncs.
                self.is_fork_due = fault == "fork"
                if self.is_fork_due:
                    self.await_commits(MOUNTS, 1)
                self.at_work = {mount}
                self.await_commits([mount], 12)
                getattr(self, fault)(mount)
                self.at_work = set(MOUNTS)
                self.await_commits(MOUNTS, 4)
        has_failed, self.is_over = self.is_over, True
        if not has_failed:
            turns.join()
            self.is_over = False
            self.audit_afresh(f"cold-{self.seed}", self.confirmed)


def mount_one(rig, name):
    rig.mount(name, *["--restart"] * (name == "c"))


def check(rig, seeds, faults, *, may_lose_mounts):
    rig.start("--quota", "60MB", latency="2-10")
    for name in MOUNTS:
        mount_one(rig, name)
    first, _, last = os.environ.get("SEEDS", seeds).partition("-")
    for seed in range(int(first), int(last or first) + 1):
        bank = Bank(rig, seed, may_lose_mounts=may_lose_mounts)
        bank.run(faults)
        if rig.findings:
            return
        for file in (rig.home / "a").glob(f"{bank.file}*"):
            file.unlink()
