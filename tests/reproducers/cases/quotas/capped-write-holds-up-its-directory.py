"""Under a cap on requests, a rename waits for a large `write` to its file. Other calls in that directory wait for under 40 s.

CONTROL=1 renames nothing.
"""
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

TIMEOUT = 300
FLOOD = """
import os, threading
def write(number):
    file = os.open(str(number), os.O_WRONLY | os.O_CREAT)
    while True:
        os.write(file, bytes(1000_000))
for number in range(64):
    threading.Thread(target=write, args=[number]).start()
"""
WRITER = "import os; file = os.open('logs/dump', os.O_WRONLY | os.O_CREAT); print(flush=True), input(); os.write(file, b'x' * (32 << 20))"


def run(rig):
    rig.start(latency="5")
    rig.tarn("quota", rig.url, "--requests", 5, check=True)
    a = rig.mount("a")
    (a / "logs").mkdir()
    writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
    assert writer.stdout.readline()
    subprocess.Popen([sys.executable, "-c", FLOOD], cwd=a, stderr=subprocess.DEVNULL)
    probe, waited = os.open(a / "probe", os.O_WRONLY | os.O_CREAT), 0
    while waited < 0.4:
        time.sleep(1)
        began = time.monotonic()
        os.write(probe, bytes(1000_000))
        waited = time.monotonic() - began
    time.sleep(5)
    writer.stdin.write(b"\n")
    time.sleep(3)
    pool = ThreadPoolExecutor(2)
    if not os.environ.get("CONTROL"):
        pool.submit(os.rename, a / "logs/dump", a / "logs/renamed")
    time.sleep(2)
    listing = pool.submit(os.listdir, a / "logs")
    rig.expect(wait([listing], 45).done, "a listing of the directory still waits after 45 s")
