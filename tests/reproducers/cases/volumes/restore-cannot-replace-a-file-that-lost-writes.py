"""`tarn restore --replace` brings back a file that a killed daemon has left half written, or a directory above it (promise 177)."""

from half_written import snapshot_and_spoil


def run(rig):
    rig.start(latency="2")
    a = rig.mount("a", "--restart")
    file = a / "src/file"
    file.parent.mkdir()
    file.write_text("good")
    snapshot_and_spoil(rig, file)
    for path in a, file.parent, file:
        done = rig.tarn("restore", path, "--from", "good", "--replace")
        rig.expect(done.returncode == 0 and file.read_text() == "good", done.stderr.strip())
    (a / "new").write_text("good")
    (a / "new").rename(file)
