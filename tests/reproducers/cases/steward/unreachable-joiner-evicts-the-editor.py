"""A second mount on the same machine, which finds the first one's advertised port closed, fails and harms nobody."""
import subprocess

WRITER = "import os, sys; fd = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT); os.write(fd, b'work'); print(flush=True); input(); os.close(fd)"


def run(rig):
    rig.start(latency="5")
    rig.hosts["joiner"] = rig.host("editor")
    editor = rig.mount("editor", "--listen", "127.0.0.1:7001", "--advertise", "127.0.0.1:7008")
    writer = subprocess.Popen(["python3", "-c", WRITER, editor / "f"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    try:
        rig.mount("joiner", "--listen", "127.0.0.1:7002", "--advertise", "127.0.0.1:7009")
        rig.expect(False, "a mount that cannot reach the steward started")
    except RuntimeError:
        print("the mount was refused, as it should be")
    writer.communicate(b"\n")
    rig.expect(writer.returncode == 0, "the editor lost an open file's writes")
    rig.expect("no longer the steward" not in rig.log("editor"), "the editor's mount was deposed")
