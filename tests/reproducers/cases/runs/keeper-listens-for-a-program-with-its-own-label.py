"""A member that AppArmor or SELinux holds to a policy of its own is refused the `listen` and `accept` that the keeper would make for it.

No policy is loaded. The labels are files that are mounted over those in the case's own /proc.
"""
import subprocess

from rig import sh

MEMBER = """
import errno, os, socket
tcp, unix = socket.socket(), socket.socket(socket.AF_UNIX)
tcp.bind(("127.0.0.1", 0)), unix.bind(f"socket-{os.getpid()}"), unix.listen(), unix.setblocking(False)
print(os.getppid(), os.getpid(), flush=True), input()
for call in tcp.listen, unix.accept:
    try:
        call(), print("done")
    except OSError as error:
        print(errno.errorcode[error.errno])
"""


def run(rig):
    rig.start(latency="2")
    mount = rig.mount("a")
    for label, expected in ("unconfined", ["done", "EAGAIN"]), ("server (enforce)", ["EACCES", "EACCES"]):
        job = subprocess.Popen([rig.binary, "run", mount, "--", "python3", "-c", MEMBER], cwd=rig.home, env=rig.env, text=True,
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        for pid, text in zip(job.stdout.readline().split(), ["unconfined", label], strict=True):
            (rig.home / f"label-{pid}").write_text(text)
            sh("mount", "--bind", rig.home / f"label-{pid}", f"/proc/{pid}/attr/current")
        said = job.communicate("\n", 60)[0].split()
        rig.expect(said == expected, f"with the label {label}, listen and accept gave {said}")
