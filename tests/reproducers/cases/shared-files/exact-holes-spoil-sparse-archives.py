"""`tar --sparse` makes a sound archive of a program that `cc` has linked, though the linker leaves gaps of a few bytes.

The control is a local directory.
"""
import subprocess
import tarfile


def flaws(rig, here, there):
    here.mkdir()
    subprocess.run(["cc", "-xc", "-", "-o", here / "program"], input=b"int main(void) { return 0; }", check=True)
    (here / "the-next-file").write_text("after the program")
    wanted = {path.name: path.read_bytes() for path in sorted(there.iterdir())}
    archive = rig.home / "archive.tar"
    subprocess.run(["tar", "--sparse", "-cf", archive, "-C", there, *wanted], check=True)
    if subprocess.run(["tar", "-tf", archive], capture_output=True, check=False).returncode:
        yield "tar cannot list its own archive"
    with tarfile.open(archive) as reader:
        found = {member.name: reader.extractfile(member).read() for member in reader}
    for name, content in wanted.items():
        if found.get(name) != content:
            yield f"Python finds {name} {'changed' if name in found else 'missing'}, with no error"


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    assert not list(flaws(rig, rig.home / "local", rig.home / "local")), "the control failed"
    for flaw in flaws(rig, a / "build", b / "build"):
        rig.expect(False, flaw)
