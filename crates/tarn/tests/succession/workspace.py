"""The programs of a workspace, whose volume is in `volume`. With a file of what they were confirmed, it checks a volume for that.

Each cue names another mount's last edit. The answer `well` says that the watcher has heard of it, that the server serves it,
and that every program has got on since. While the cues are `strict`, no call may fail.
"""

import contextlib
import errno
import json
import os
import sqlite3
import subprocess
import sys
import threading
import time
import traceback
import urllib.request
from pathlib import Path

MODES = ["wal", "delete"]


def check(confirmed):
    for number in confirmed["shell"]:
        assert Path(f"notes/{number}").read_text() == f"note {number}\n"
    lines = [int(line) for line in Path("history").read_text().split()]
    assert lines == sorted(set(lines)) and set(confirmed["shell"]) <= set(lines)
    for mode in MODES:
        with contextlib.closing(connect(mode)) as database:
            assert database.execute("pragma integrity_check").fetchall() == [("ok",)]
            check_rows(database, confirmed[mode])


def connect(mode):
    database = sqlite3.connect(f"{mode}.db", isolation_level=None)
    try:
        database.execute(f"pragma journal_mode={mode}")
        database.execute("create table if not exists rows (number, half, padding)")
    except sqlite3.Error:
        database.close()
        raise
    return database


def check_rows(database, confirmed):
    halves = dict(database.execute("select number, count(*) from rows group by number"))
    assert set(confirmed) <= set(halves) and set(halves.values()) <= {2}


class Workspace:
    def __init__(self):
        self.confirmed = {name: [] for name in ["shell", "server", *MODES]}
        self.is_strict, self.is_stopping = True, False
        self.edit, self.errors, self.events = 0, 0, set()

    def excuse(self, error):
        assert not self.is_strict, error
        self.errors += 1

    def numbers(self):
        number = 0
        while not self.is_stopping:
            number += 1
            yield number
            time.sleep(0.005)

    def shell(self):
        shell = subprocess.Popen(["bash"], cwd="notes", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        for number in self.numbers():
            # Unlike the shell, `cat` reports the failure of its close.
            steps = f"echo note {number} | cat >draft && mv draft {number} && echo {number} | cat >>../history"
            print(f"{steps}; echo $?", file=shell.stdin, flush=True)
            if int(shell.stdout.readline()) == 0:
                self.confirmed["shell"].append(number)
            else:
                self.excuse(f"the shell has failed at {number}")

    def server(self):
        command = [sys.executable, "-um", "http.server", "--bind", "127.0.0.1", "8000"]
        server = subprocess.Popen(command, cwd="src", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        server.stdout.readline()
        for number in self.numbers():
            edit = self.edit
            with urllib.request.urlopen("http://127.0.0.1:8000/page") as page:
                assert int(page.read()) >= edit
            self.confirmed["server"].append(number)

    def watcher(self, events):
        for line in events:
            self.events.add(line.strip())
        raise AssertionError("the watcher has ended")

    def writer(self, mode):
        database = None
        for number in self.numbers():
            try:
                database = database or connect(mode)
                check_rows(database, self.confirmed[mode])
                database.execute("begin")
                for half in range(2):
                    database.execute("insert into rows values (?, ?, randomblob(500))", (number, half))
                database.execute("commit")
                self.confirmed[mode].append(number)
            except sqlite3.OperationalError as error:
                self.excuse(error)
                database = database and database.close()
        database = database and database.close()

    def is_well(self, before):
        return f"edit-{self.edit}" in self.events and all(len(self.confirmed[name]) > before[name] for name in before)


def die(failure):
    traceback.print_exception(failure.exc_value)
    os._exit(errno.EIO)


def work():
    local, workspace = Path.cwd(), Workspace()
    os.chdir("volume")
    threading.excepthook = die
    command = ["inotifywait", "-m", "-e", "create", "--format", "%f", "src"]
    events = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    while events.readline() != "Watches established.\n":
        pass
    threading.Thread(target=workspace.watcher, args=[events], daemon=True).start()
    threads = [threading.Thread(target=program, daemon=True) for program in [workspace.shell, workspace.server]]
    threads += [threading.Thread(target=workspace.writer, args=[mode], daemon=True) for mode in MODES]
    for thread in threads:
        thread.start()
    print("ready", flush=True)
    while True:
        while not (local / "cue").exists():
            time.sleep(0.005)
        word, edit = (local / "cue").read_text().split()
        (local / "cue").unlink()
        workspace.edit = int(edit)
        before, deadline = {name: len(done) for name, done in workspace.confirmed.items()}, time.monotonic() + 120
        while not workspace.is_well(before):
            assert time.monotonic() < deadline, (edit, before, workspace.events)
            time.sleep(0.005)
        if word == "stop":
            break
        workspace.is_strict = word == "strict"
        print("well", flush=True)
    workspace.is_stopping = True
    for thread in threads:
        thread.join()
    check(workspace.confirmed)
    (local / "confirmed").write_text(json.dumps(workspace.confirmed))
    print({name: len(done) for name, done in workspace.confirmed.items()}, "confirmed, and", workspace.errors, "errors")


if len(sys.argv) > 1:
    check(json.loads(Path(sys.argv[1]).read_text()))
else:
    work()
