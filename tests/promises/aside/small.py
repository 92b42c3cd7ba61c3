"""10, 55, 62, 63, 78, 93, 94, 108, 109, 111 to 113, 119 and 121, each tried once."""
import fcntl
import json
import os
import shutil
import signal
import socket
import subprocess
import time
import urllib.request

TIMEOUT = 300


def error_of(work, *args):
    try:
        work(*args)
    except OSError as error:
        return error.errno


def run(rig):
    rig.start("--read-only-keys", latency="5-20")
    fetch = urllib.request.build_opener(urllib.request.ProxyHandler({})).open

    def requests():
        counters = json.load(fetch(rig.env["AWS_ENDPOINT_URL"] + "/_tarn/counters"))
        return sum(counters[verb] for verb in ("get", "head", "put", "list", "delete"))

    rig.expect(rig.tarn("create", rig.url).returncode, "108: a name in use was taken")
    rig.control(ignore_conditions=True)
    rig.expect(rig.tarn("create", "s3://b/unsafe").returncode, "108: an unsafe store was accepted")
    rig.control(ignore_conditions=False)

    (source := rig.home / "source").mkdir()
    for number in range(200):
        (source / str(number)).write_bytes(os.urandom(50000))
    (source / "link").symlink_to("/etc")
    for number in range(12):
        try:
            rig.tarn("create", url := f"s3://b/import{number}", "--from", source, timeout=.05 + number * .04)
        except subprocess.TimeoutExpired:
            rig.tarn("create", url, "--from", source)
        rig.tarn("export", url, copy := rig.home / "copy", check=True)
        rig.expect(not subprocess.run(["diff", "-r", "--no-dereference", source, copy]).returncode, "93: an import was not whole")
        shutil.rmtree(copy)

    a, b = rig.mount("a", "--listen", "0.0.0.0:7400", "--metrics-listen", "0.0.0.0:9400"), rig.mount("b", "--rejoin")
    (a / "private-name").write_text("old")
    for _ in range(200):
        with socket.create_connection((f"10.200.0.{list(rig.hosts).index('a') + 2}", 7400)) as stranger:
            stranger.send(b"\x16\3\1" + os.urandom(300))
    rig.expect(b"private-name" not in fetch("http://10.200.0.2:9400/metrics").read() and "tarn-secret" not in rig.log("a"), "113: something leaked")
    user = ["setpriv", "--reuid", "1000", "--regid", "1000", "--clear-groups"]
    rig.expect(rig.tarn("status", a, prefix=user).returncode and subprocess.run([*user, "ls", f"{a}.cache"]).returncode and subprocess.run([*user, "cat", f"{a}.log"]).returncode, "112: another user got in")
    (a / "built").mkdir()
    rig.expect(rig.tarn("rebuildable", a / "built", prefix=user).returncode, "63: another user set a mark")
    rig.expect(rig.tarn("batch", a, "--", rig.binary, "batch", a, "--", "sh", "-c", "exit 7", prefix=user).returncode == 7, "62: nested batches failed")
    reader = rig.mount("r", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    rig.expect(error_of((reader / "x").touch) == 30 and (reader / "private-name").read_text() == "old", "109: a read-only mount was wrong")
    rig.umount("r")

    with open(a / "lock", "w") as held, open(b / "lock") as waiter:
        fcntl.flock(held, fcntl.LOCK_EX)
        signal.signal(signal.SIGALRM, lambda *_: os.close(-1)), signal.alarm(1)
        rig.expect(error_of(fcntl.flock, waiter, fcntl.LOCK_EX) == 9, "55: a wait was not interrupted")

    writer = subprocess.Popen(["python3", "-uc", "import os, sys; os.write(os.open(sys.argv[1], os.O_RDWR), b'lost'); print(); sys.stdin.read()", b / "private-name"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    rig.pause("b")
    (a / "private-name").write_text("new")
    rig.expect("suspended" in rig.tarn("status", rig.url).stdout.lower(), "119: the suspended mount was not named")
    time.sleep(32), rig.resume("b"), time.sleep(3)
    rig.expect(error_of(os.open, b / "private-name", os.O_WRONLY) == 5, "78: a file that lost a write was opened for writing")
    writer.communicate()
    time.sleep(.5)
    (b / "private-name").write_text("newer")

    for _ in range(30):
        (rig.mount("c") / "churn").write_text("x"), rig.kill("c")
    time.sleep(70)
    before = requests()
    time.sleep(24)
    rig.expect((idle := requests() - before) <= 5, f"10: an idle volume made {idle} requests in 24 s")
    rig.umount("b"), rig.umount("a"), rig.tarn("gc", rig.url, check=True)
    rig.expect((seals := sum(path.is_file() for path in (rig.home / "store").rglob("*") if "v.d/log.d" in str(path))) <= 33, f"121: {seals} objects are left in the log")
    print("seals", seals, "idle", idle)
    rig.tarn("destroy", rig.url, "--yes", check=True), rig.tarn("create", rig.url, check=True)
    rig.expect(not os.listdir(rig.mount("a")), "94: a new volume has an old one's files")
