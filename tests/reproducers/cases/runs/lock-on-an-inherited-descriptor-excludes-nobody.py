"""`flock 9` in a run, on a descriptor that its caller opened on another filesystem, must lock that file or fail."""
from rig import sh

SCRIPT = 'exec 9>"$2"; if "$0" run "$1" -- flock 9 && flock --nonblock "$2" true; then echo twice; fi'


def run(rig):
    rig.start()
    rig.expect(not sh("sh", "-c", SCRIPT, rig.binary, rig.mount("a"), rig.home / "lock"), "two programs held one exclusive lock")
