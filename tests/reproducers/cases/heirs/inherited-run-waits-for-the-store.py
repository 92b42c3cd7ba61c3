"""Just after an upgrade, a member's closes return while the store is down, though the heir needs some time to look for outsiders' watches."""
import os
import resource
import select
import subprocess

DESCRIPTORS = 4000
CLOSES = """
import os, sys
print(flush=True), input()
for _ in range(2):
    with open(sys.argv[1], "w") as file:
        file.write("saved")
os.write(int(sys.argv[2]), b"!")
"""


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (a / "file").touch()
    closed, exempt = os.pipe()
    job = subprocess.Popen([rig.binary, "run", a, "--pass-fd", str(exempt), "--", "python3", "-c", CLOSES, a / "file", str(exempt)],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=[exempt], bufsize=0)
    job.stdout.readline()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    for _ in range(DESCRIPTORS):
        os.dup(closed)
    rig.tarn("upgrade", a, check=True)
    subprocess.run(["sync", a], check=True)
    rig.control(down=True)
    job.stdin.write(b"\n")
    rig.expect(select.select([closed], [], [], 5)[0], "a member's close waited for the store")
    rig.control(down=False)
    assert job.wait() == 0
