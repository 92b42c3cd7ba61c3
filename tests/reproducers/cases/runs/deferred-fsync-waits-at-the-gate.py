"""With `--defer-fsync`, a member's syncs return while the store is down, also under an heir. Nobody outside hears of them until they are durable.

In another run, `fsync` still waits.
"""
import os
import select
import subprocess
import threading

SYNCS = """
import os, sys
print(flush=True), input()
file = os.open(sys.argv[1], os.O_WRONLY)
os.write(file, b"1"), os.fsync(file), os.write(file, b"2"), os.fdatasync(file)
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_SYNC), b"3")
os.rename(sys.argv[1], sys.argv[1] + ".saved"), os.fsync(os.open(".", os.O_RDONLY))
os.write(int(sys.argv[2]), b"!"), print("synced", flush=True), input()
"""


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")

    def start(name, *flags):
        (a / name).mkdir(), (a / name / "file").touch()
        unheld, exempt = os.pipe()
        job = subprocess.Popen([rig.binary, "run", a, *flags, "--pass-fd", str(exempt), "--", "sh", "-c", f'cd {a / name}; exec "$@"', "-", "python3", "-c", SYNCS, "file", str(exempt)],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=[exempt], bufsize=0)
        job.stdout.readline()
        return job, unheld

    (deferring, deferred), (waiting, waited) = start("deferring", "--defer-fsync"), start("waiting")
    rig.tarn("upgrade", a, check=True)
    rig.pids["a"] = int((rig.home / "a.pid").read_text())
    subprocess.run(["sync", a], check=True)
    rig.control(down=True)
    deferring.stdin.write(b"\n")
    assert rig.expect(select.select([deferred], [], [], 20)[0], "a deferred sync waited for the store")
    waiting.stdin.write(b"\n")
    seen = []
    outsider = threading.Thread(target=lambda: seen.append((a / "deferring/file.saved").read_bytes()))
    outsider.start()
    rig.expect(not select.select([deferring.stdout, waited], [], [], 1)[0] and not seen, "a sync was told of while the store was down")
    rig.control(down=False)
    assert deferring.stdout.readline() == b"synced\n"
    outsider.join()
    rig.kill("a")
    found = (rig.mount("b") / "deferring/file.saved").read_bytes()
    rig.expect(found == b"123" and seen == [found], f"an outsider read {seen}, and {found} was saved")
