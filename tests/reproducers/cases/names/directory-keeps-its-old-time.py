"""However a program asks, a directory shows its new time and link count once another mount has closed a new file in it. No close waits for that, so each way must fetch it."""
import os
import subprocess

WAYS = "stat -c %h.%.9Y top/directory", "stat -c %h.%.9Y - <&3", "find top -maxdepth 1 -name directory -printf '%n.%T@\\n'"


def run(rig):
    rig.start("--read-only-keys", latency="1")
    a = rig.mount("a")
    (a / "top/directory").mkdir(parents=True)
    mounts = [rig.mount("plain"), rig.mount("preloaded"), rig.mount("untraced", prefix=rig.without_tracing()), rig.mount("unseen", prefix=rig.container()),
              rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})]
    for mount in mounts:
        prefix = [rig.binary, "preload", mount, "--"] if mount.name == "preloaded" else []
        shell = subprocess.Popen([*prefix, "sh"], cwd=mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        shell.stdin.write(b"exec 3<top/directory\n")
        for number, way in enumerate(WAYS * 10):
            (a / f"top/directory/{mount.name}-{number}.d").mkdir()
            (a / f"top/directory/{mount.name}-{number}").write_text("text")
            shell.stdin.write(f"{way}\n".encode())
            links, seconds, fraction = shell.stdout.readline().split(b".")
            rig.expect(int(links) == os.stat(a / "top/directory").st_nlink, f"`{way}` showed an old count on the {mount.name} mount")
            rig.expect(int(seconds + fraction[:9]) == os.stat(a / "top/directory").st_mtime_ns, f"`{way}` showed an old time on the {mount.name} mount")
