"""After a mount with `--rejoin` has been frozen past its lease, PostgreSQL counts all its committed rows or fails."""
import os
import subprocess
import time
from pathlib import Path

USER = ["unshare", "--ipc", "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def run(rig):
    rig.start(latency="2")
    rig.mount("b")
    mount, programs = rig.mount("a", "--rejoin"), max(Path("/usr/lib/postgresql").glob("*/bin"))
    mount.chmod(0o777)
    options = {"cwd": mount, "env": {"PATH": f"{programs}:{os.defpath}", "PGUSER": "postgres", "PGHOST": "127.0.0.1"}}
    subprocess.run([*USER, rig.binary, "batch", ".", "--", "initdb", "-N", "-U", "postgres", "-A", "trust", "data"], check=True, **options)
    subprocess.Popen([*USER, "postgres", "-D", "data", "-k", "", "-c", "dynamic_shared_memory_type=sysv"], **options)

    def query(text):
        return subprocess.run(["psql", "-Atc", text], capture_output=True, text=True, timeout=60, check=False, **options).stdout.strip()

    def await_server():
        while not query("select 1"):
            time.sleep(0.2)

    await_server()
    query("create table t as select generate_series(1, 1000)"), query("checkpoint")
    session = subprocess.Popen(["psql", "-At"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0, **options)

    def in_session(text):
        session.stdin.write(f"{text};\n".encode())
        return session.stdout.readline().decode().strip()

    assert in_session("insert into t select generate_series(1, 9000)") == "INSERT 0 9000"
    time.sleep(1)
    if os.environ.get("CONTROL") != "1":
        rig.pause("a"), time.sleep(34), rig.resume("a")
    time.sleep(3)
    for name, ask in ("the session that inserted them", in_session), ("a new session", query):
        count = ask("select count(*) from t")
        rig.expect(not count.isdigit() or count == "10000", f"{name} counted {count} of 10000 committed rows")
