"""A tenant who writes large files from 32 threads keeps to the volume's cap on requests, and no call fails."""
import os
import threading
import time

TIMEOUT = 300
CAP, THREADS = 5, 2 if os.environ.get("CONTROL") else 32


def run(rig):
    rig.start(latency="20-40")
    puts, errors = [], []

    def note(method, path, headers, forward):
        puts.extend([path] * (method == "PUT"))
        return forward()

    def write(number):
        file = os.open(a / str(number), os.O_WRONLY | os.O_CREAT)
        try:
            while True:
                os.write(file, bytes(1000_000))
        except OSError as error:
            errors.append(error)

    rig.tarn("quota", rig.url, "--requests", CAP, check=True)
    a, b = rig.mount("a", env=rig.proxy(note)), rig.mount("b")
    began = time.monotonic()
    for number in range(THREADS):
        threading.Thread(target=write, args=[number], daemon=True).start()
    while len(puts) < CAP * (time.monotonic() - began + 60):
        time.sleep(0.5)
    time.sleep(20)
    before = len(puts)
    time.sleep(30)
    rate = (len(puts) - before) / 30
    print(f"{rate:.1f} requests a second")
    rig.expect(rate < 1.5 * CAP, f"under a cap of {CAP}, the mount made {rate:.1f} requests a second")
    for mount, number in (a, 0), (b, 1):
        began = time.monotonic()
        (mount / str(number)).chmod(0o600)
        print(f"a chmod on {mount.name} took {time.monotonic() - began:.1f} s")
    rig.expect(not errors, f"calls failed: {errors[:1]}")
    rig.kill("a")
