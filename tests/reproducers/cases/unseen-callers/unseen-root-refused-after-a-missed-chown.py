"""Under a daemon in a container, root can change a file through a descriptor from before another mount's `chown`.

That holds for a FIFO, whose opens the daemon never hears of, and if the mount was cut off at the time of the `chown`.
"""
import os
import subprocess
import time

# It resets the links, or the news would arrive late.
CUT = (b"table ip cut { chain i { type filter hook input priority 0; iifname eth0 meta l4proto tcp reject with tcp reset; }; "
       b"chain o { type filter hook output priority 0; oifname eth0 tcp flags & rst == 0 drop; }; }\n")


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.container())
    (a / "first").touch(), (a / "file").touch(), (a / "directory").mkdir(), os.mkfifo(a / "fifo")
    # It starts before the opens, since its `exec` would close duplicates.
    cutter = subprocess.Popen([*rig.host("b"), "sh", "-c", 'read rules; nft "$rules"; echo; read rules; nft "$rules"'],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    held = {name: os.open(b / name, flags) for name, flags in [("fifo", os.O_RDWR), ("file", os.O_WRONLY), ("directory", os.O_RDONLY)]}

    def change_mode(name):
        try:
            os.fchmod(held[name], 0o700)
        except OSError as error:
            rig.expect(False, f"fchmod of the {name} gives {error.strerror}")

    os.chown(a / "fifo", 1001, 1001)
    time.sleep(2)
    change_mode("fifo")

    os.chmod(b / "first", 0o600), os.fsync(held["directory"])
    cutter.stdin.write(CUT), cutter.stdout.readline()
    # The first of these needs the other mount's exclusive lease, and so has it suspended.
    for name in "first", "file", "directory":
        os.chown(a / name, 1001, 1001)
    # Rounds that are still open would be repeated to it.
    time.sleep(4)
    cutter.communicate(b"flush ruleset\n")
    os.stat(b / "first")
    time.sleep(3)
    change_mode("file"), change_mode("directory")
