"""A connection to a SQLite database, in a process of its own."""
import contextlib
import json
import os
import signal
import subprocess
import sys

SHELL = """
import json, sqlite3, sys
connections = {}
for line in sys.stdin:
    number, statements = json.loads(line)
    try:
        rows = None
        for statement in statements:
            if number not in connections:
                connections[number] = sqlite3.connect(sys.argv[1], isolation_level=None, timeout=float(sys.argv[2]), uri=True)
            rows = connections.pop(number).close() if statement == "close" else connections[number].execute(statement).fetchall()
        print(json.dumps({"rows": rows}), flush=True)
    except sqlite3.Error as error:
        print(json.dumps({"error": f"{error.sqlite_errorname}: {error}"}), flush=True)
for connection in connections.values():
    connection.close()
"""


class FailedError(Exception):
    """SQLite has given an error, or its process has ended."""


class Connection:
    def __init__(self, path, *statements, timeout=60, prefix=(), options=""):
        command = [*prefix, sys.executable, "-S", "-c", SHELL, f"file:{path}?{options}", str(timeout)]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, start_new_session=True)
        self.replies = open(self.process.stdout.fileno(), closefd=False)  # noqa: SIM115
        self.is_killed = False
        if statements:
            self.ask(*statements)

    def send(self, *statements, number=0):
        """Each `number` is another connection of the same process."""
        try:
            self.process.stdin.write(json.dumps([number, statements]).encode() + b"\n")
        except BrokenPipeError:
            raise FailedError("ended") from None

    def rows(self):
        reply = json.loads(self.replies.readline() or '{"error": "ended"}')
        if "error" in reply:
            raise FailedError(reply["error"])
        return reply["rows"]

    def ask(self, *statements, number=0):
        """Returns the rows of the last."""
        self.send(*statements, number=number)
        return self.rows()

    def value(self, *statements, number=0):
        return self.ask(*statements, number=number)[0][0]

    def close(self):
        self.process.stdin.close()
        self.process.wait()

    def kill(self):
        self.is_killed = True
        # Another thread may reap it meanwhile.
        with contextlib.suppress(ProcessLookupError):
            if self.process.poll() is None:
                os.killpg(self.process.pid, signal.SIGKILL)
