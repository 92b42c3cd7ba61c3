"""A program in a run stays a member though its limits are reset, as by `su` and sshd, and though its parent has gone.

Its close returns while the store is down. That of an earlier child of `tarn run` itself, which is outside the gate, must wait,
and so must that of a child of another user who poses as the keeper.
"""
import os
import select
import subprocess
from pathlib import Path

RESET = "prlimit --locks=unlimited"
AS_USER = "setpriv --reuid=4242 --regid=4242 --clear-groups"


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (go, start), (closes, closed) = os.pipe(), os.pipe()

    def writer(name):
        (a / name).write_text("old"), (a / name).chmod(0o666)
        return f"""python3 -c 'import os; os.write({closed}, b"+"); os.read({go}, 1); file = os.open("{a / name}", os.O_WRONLY)
os.write(file, b"new"); os.close(file); os.write({closed}, b"{name} ")'"""

    members = {"reset": RESET, "user": f"{RESET} {AS_USER}", "orphan": f"{RESET} {AS_USER} setsid --fork", "su": "su root -c '\"$@\"' -- -"}
    script = "\n".join(f"{prefix} {writer(name)} &" for name, prefix in members.items()) + "\nwait"
    options = {"pass_fds": [go, closed], "env": {"PATH": f"{os.defpath}:/usr/sbin"}, "cwd": "/"}
    job = subprocess.Popen(["sh", "-c", f'{writer("stranger")} & exec "$@"', "-", rig.binary, "run", a, "--pass-fd", str(closed), "--", "sh", "-c", script], **options)
    for _ in range(len(members) + 1):
        os.read(closes, 1)
    children = Path(f"/proc/{job.pid}/task/{job.pid}/children").read_text().split()
    keeper, = (it for it in children if Path(f"/proc/{it}/comm").read_text() == "tarn-keeper\n")
    mark = Path(f"/proc/{keeper}/limits").read_text().split("Max file locks")[1].split()[0]
    subprocess.Popen(["sh", "-c", f'exec {AS_USER} prlimit --locks={mark}: sh -c "$0"', f"{RESET} {writer('impostor')}; exit"], **options)
    os.read(closes, 1)

    rig.control(down=True)
    os.write(start, bytes(len(members) + 2))
    heard = set()
    while select.select([closes], [], [], 1 if heard >= set(members) else 15)[0]:
        heard |= set(os.read(closes, 100).decode().split())
    rig.expect(heard == set(members), f"with the store down, closes returned in {sorted(heard)}")
    rig.control(down=False)
    assert job.wait(60) == 0
