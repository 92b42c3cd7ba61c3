"""After another mount exchanges two watched directories, programs below keep their paths, in a bind mount and under Landlock."""
import ctypes
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from rig import sh
from watching import CREATE, Watches, exchange, sync

CREATE_RULESET, ADD_RULE, RESTRICT_SELF, PATH_BENEATH, READ_FILE = 444, 445, 446, 1, 4


def confine_thread(directory):
    call = ctypes.CDLL(None).syscall
    rules = call(CREATE_RULESET, struct.pack("Q", READ_FILE), 8, 0)
    if rules >= 0:
        assert call(ADD_RULE, rules, PATH_BENEATH, struct.pack("=Qi", READ_FILE, os.open(directory, os.O_PATH)), 0) == 0
        assert call(RESTRICT_SELF, rules, 0) == 0


def run(rig):
    rig.start(latency="2")
    a, b, view = rig.mount("a"), rig.mount("b"), rig.home / "view"
    for name in "xy":
        (a / "site" / name / "sub").mkdir(parents=True)
        (a / "site" / name / "file").touch()
        (a / "site" / name / "sub/inner").touch()
    sync(a)
    view.mkdir()
    sh("mount", "--bind", b / "site", view)
    watches, confined = Watches(), ThreadPoolExecutor(1)
    confined.submit(confine_thread, b / "site").result()
    if not os.environ.get("CONTROL"):
        for name in ".xy":
            assert watches.add(b / "site" / name, CREATE) > 0
    places = [[os.open(top / name / "sub", os.O_PATH) for top in (view, b / "site")] for name in "xy"]
    time.sleep(2)
    assert exchange(a / "site/x", a / "site/y")
    sync(a)
    time.sleep(3)
    for bound, plain in places:
        for what, call in {
            "../file in the bind mount": lambda at=bound: os.stat("../file", dir_fd=at),
            "an open that Landlock allows": lambda at=plain: confined.submit(os.open, "inner", os.O_RDONLY, dir_fd=at).result(),
            "readlink of a descriptor": lambda at=plain: os.readlink(f"/proc/self/fd/{at}"),
        }.items():
            try:
                call()
            except OSError as error:
                rig.expect(False, f"{what}: {error.strerror}")
