"""A server's worker extends a file and exits while its machine is cut off, as PostgreSQL's do at the end of each session. Nobody hears that close fail, so the mount keeps the writes.
The mount lapses, since another program held a lock, and rejoins. The server must not be shown the file at its old size.
"""
import os
import subprocess
import sys
import time

SIZE = 65536
SERVER = f"""
import os
if not os.fork():
    table = os.open("table", os.O_RDWR)
    for offset in range(8192, {SIZE}, 8192):
        os.pwrite(table, os.urandom(8192), offset)
    print(flush=True)
    os.read(0, 1)
    os._exit(0)
os.wait()
print(flush=True)
os.read(0, 1)
try:
    print(os.lseek(os.open("table", os.O_RDWR), 0, os.SEEK_END))
except OSError:
    print("an error")
"""


def run(rig):
    rig.start(latency="2")
    _, a = rig.mount("b"), rig.mount("a", "--rejoin")
    (a / "table").write_bytes(bytes(8192))
    server = subprocess.Popen([sys.executable, "-c", SERVER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    server.stdout.readline()
    lock = ["flock", a / "lock"]  # With a lock, a long cut lapses the mount.
    holder = subprocess.Popen([*lock, "sh", "-c", "echo; read _"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    holder.stdout.readline()
    if not os.environ.get("CONTROL"):
        rig.cut("a")
    os.listdir(rig.home / "b"), os.mkdir(rig.home / "b/other")
    time.sleep(3)
    server.stdin.write(b"\n")
    server.stdout.readline()
    rig.heal("a")
    time.sleep(5)
    holder.communicate()
    time.sleep(3)
    seen = server.communicate(b"\n")[0].decode().strip()
    rig.expect(seen in (str(SIZE), "an error"), f"its worker had written {SIZE} bytes, and the server was shown {seen} (lapsed: {'has lapsed' in rig.log('a')})")
