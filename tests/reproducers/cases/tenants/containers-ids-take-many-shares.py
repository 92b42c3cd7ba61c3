"""The ids of one rootless container have one share of the daemon's threads between them."""
import ctypes
import os
import subprocess
import threading
import time

from processes import proc, threads

libc = ctypes.CDLL(None)


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    a.chmod(0o1777)
    container = subprocess.Popen(["unshare", "--user", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE, user=1000, group=1000)
    container.stdout.readline()
    for name in "uid_map", "gid_map":
        with open(f"/proc/{container.pid}/{name}", "w") as table:
            table.write("0 100000 65536\n")
    namespace = os.open(f"/proc/{container.pid}/ns/user", os.O_RDONLY)
    page = rig.stalled_page()
    source = os.open(__file__, os.O_RDONLY)

    def stall():
        files = [os.open(a / f"{os.getuid()}-{number}", os.O_WRONLY | os.O_CREAT) for number in range(100)]
        # Only the file's lock can show that a `sendfile` is over.
        for file in files:
            os.sendfile(file, source, 0, 500)
            threading.Thread(target=libc.write, args=[file, page, 1]).start()
        time.sleep(1)
        for file in files:
            threading.Thread(target=libc.close, args=[os.dup(file)]).start()

    for user in range(3):
        rig.tenant(user, stall, namespace)
    time.sleep(2)
    waiting = sum(proc(thread, "comm") == "own-call\n" for thread in threads(rig.pids["a"]))
    rig.expect(waiting < 200, f"{waiting} threads wait for one container's writes")
    rig.kill("stalled")
