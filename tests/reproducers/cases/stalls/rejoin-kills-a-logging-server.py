"""After a long pause and a rejoin, a server goes on writing to its log, all of which had been stored. So does one whose line the pause held up.

A mount on which a lost lock is still held waits for `tarn rejoin`. That lock then stops no other program. Its holder's own log stays refused until it
gives the lock up, even for a line that the pause held up.
"""
import fcntl
import subprocess
import sys
import time

SERVER = """
import fcntl, os, sys
log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
if sys.argv[2:]:
    fcntl.flock(lock := os.open(sys.argv[2], os.O_RDONLY), fcntl.LOCK_EX)
calls = {"sync": lambda: os.fsync(log), "close": lambda: os.close(log), "unlock": lambda: fcntl.flock(lock, fcntl.LOCK_UN)}
for line in sys.stdin:
    try:
        calls.get(line.strip(), lambda: os.write(log, line.encode()))()
        print("ok", flush=True)
    except OSError as error:
        print(error.strerror, flush=True)
"""


def answer(server):
    return server.stdout.readline().strip()


def ask(server, line):
    print(line, file=server.stdin, flush=True)
    return answer(server)


def run(rig):
    rig.start(latency="5")
    b, a, c = rig.mount("b"), rig.mount("a", "--rejoin"), rig.mount("c", "--rejoin")
    (a / "lock").touch()
    arguments = {"quiet": [a / "quiet"], "chatty": [c / "chatty"], "holder": [a / "holder", a / "lock"]}
    servers = {name: subprocess.Popen([sys.executable, "-c", SERVER, *more], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
               for name, more in arguments.items()}
    chatty, holder = servers["chatty"], servers["holder"]
    assert all(ask(server, line) == "ok" for server in servers.values() for line in ("up", "sync"))
    rig.pause("a"), rig.pause("c")
    for server in chatty, holder:
        print("held up", file=server.stdin, flush=True)
    with open(b / "lock") as lock, open(b / "quiet", "a") as log:
        fcntl.flock(lock, fcntl.LOCK_EX)
        time.sleep(33)
        log.write("elsewhere\n")
    rig.resume("a"), rig.resume("c")
    rig.expect(answer(chatty) == "ok", "the line that the pause held up was refused")
    rig.expect(answer(holder) != "ok", "a line that the pause held up was written under a lost lock")
    time.sleep(3)
    rig.expect(ask(servers["quiet"], "early") != "ok", "the mount has rejoined under a lost lock")
    rig.tarn("rejoin", a, check=True)
    rig.expect(ask(holder, "stale") != "ok", "a line was written under a lost lock")
    ask(holder, "unlock")
    with open(a / "quiet", "a") as log:
        log.write("newcomer\n")
    for name, server in servers.items():
        for line in "later", "sync", "last", "close":
            rig.expect(ask(server, line) == "ok", f"{name}: '{line}' failed after the rejoin")
    for name, middle in ("quiet", "elsewhere\nnewcomer\n"), ("chatty", "held up\n"), ("holder", ""):
        rig.expect((b / name).read_text() == f"up\n{middle}later\nlast\n", f"{name}: the log has {(b / name).read_text()!r}")
