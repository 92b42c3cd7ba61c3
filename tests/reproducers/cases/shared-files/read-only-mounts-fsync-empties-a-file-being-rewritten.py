"""An fsync on a read-only mount commits no other mount's rewrite."""
import os
import subprocess


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    reader = rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    (a / "file").write_text("saved")
    writer = subprocess.Popen(["python3", "-uc", "file = open('file', 'w'); print(); input()"], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    subprocess.run(["cat" if os.environ.get("CONTROL") else "sync", reader / "file"], user=65534, check=True)
    rig.kill("a")
    found = (b / "file").read_text()
    rig.expect(found == "saved", f"the writer never wrote, synced or closed, and the saved file now holds {found!r}")
