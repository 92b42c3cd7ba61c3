"""A program unlinks its own open file, and its mount is away for over 30 s. A read may then fail, but not with ESTALE.

That would mean that another mount had removed the file, and that its name is worth another try.
"""
import errno
import subprocess
import sys
import time

TIMEOUT = 120
HOLDER = """
import os
file = os.open("scratch", os.O_RDWR | os.O_CREAT)
os.write(file, b"work"), os.fsync(file), os.unlink("scratch"), os.fsync(os.open(".", os.O_RDONLY))
print(flush=True), input()
try:
    os.pread(file, 4, 0), print(0)
except OSError as error:
    print(error.errno)
"""


def run(rig):
    rig.start("--keep", "off", latency="5")
    steward, a = rig.mount("steward"), rig.mount("a")
    holder = subprocess.Popen([sys.executable, "-c", HOLDER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    holder.stdout.readline()
    rig.pause("a")
    for second in range(38):
        (steward / "busy").write_text(str(second)), time.sleep(1)
    rig.tarn("gc", rig.url, check=True)
    rig.resume("a")
    time.sleep(2)
    rig.expect(int(holder.communicate("\n")[0]) != errno.ESTALE, "a read of a file that no other mount had removed gave ESTALE")
