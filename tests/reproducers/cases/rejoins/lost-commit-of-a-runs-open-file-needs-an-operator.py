"""A run links a file that a run on another mount is writing, which has that mount commit it. A short cut of both and the steward loses the commit.

No program outside a run has seen it. So with `--rejoin` both mounts take new runs, with no operator.
"""
import subprocess
import sys

WRITER = "import os, sys\nos.write(os.open(sys.argv[1], os.O_WRONLY), b'new')\nprint(flush=True), sys.stdin.read()"
LINKER = 'echo; read _; ln "$0/file" "$0/link"; echo > "$1"; read _'


def run(rig):
    rig.start(latency="5")
    _, a, b, c = (rig.mount(name, "--rejoin") for name in ("steward", "a", "b", "c"))
    (c / "file").write_text("old")
    subprocess.run(["mkfifo", linked := rig.home / "linked"], check=True)
    runs = [subprocess.Popen([*rig.host(mount.name), rig.binary, "run", mount, "--", *command], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
            for mount, command in ((a, [sys.executable, "-c", WRITER, a / "file"]), (b, ["sh", "-c", LINKER, b, linked]))]
    assert all(it.stdout.readline() for it in runs)
    struck = "a", "b", "steward"
    for name in struck:
        rig.cut(name, peers=False)
    runs[1].stdin.write(b"\n")
    linked.read_text()
    for name in struck:
        rig.cut(name)
    print((c / "file").read_text(), (c / "link").exists())
    for name in struck:
        rig.heal(name)
    for it in runs:
        it.stdin.close()
    print([it.wait() for it in runs])
    for mount in a, b:
        again = rig.tarn("run", mount, "--", "sh", "-c", f"echo again > {mount / mount.name}", prefix=rig.host(mount.name))
        rig.expect(again.returncode == 0, f"a new run on {mount.name} said: {again.stderr}")
