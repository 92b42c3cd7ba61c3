"""`tarn restore --replace` refuses a tree that has another filesystem mounted in it, and removes none of that one's files."""
from rig import sh


def run(rig):
    rig.start(latency="1")
    a = rig.mount("a")
    (a / "src/data").mkdir(parents=True)
    rig.tarn("snapshot", rig.url, "then", check=True)
    sh("mount", "-t", "tmpfs", "none", a / "src/data")
    (a / "src/data/only-copy").touch()
    for path in a / "src", a:
        done = rig.tarn("restore", path, "--from", "then", "--replace")
        rig.expect(done.returncode == 6 and (a / "src/data/only-copy").exists(), f"the other filesystem's file has gone: {done.stderr}")
    sh("umount", a / "src/data")
    rig.tarn("restore", a, "--from", "then", "--replace", check=True)
