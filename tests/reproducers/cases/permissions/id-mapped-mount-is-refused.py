"""A workspace can be given to containers through id-mapped mounts, as Kubernetes does for `hostUsers: false`.

Two containers with different maps see the same owners, on two machines and across a change of daemon. Neither the preloaded library nor an
access list shows them anything else, and a right that another machine has taken away is gone at once.
"""
import ctypes
import errno
import os
import struct
import subprocess
from pathlib import Path

from preloaded import expect_no_difference
from rig import sh

OPEN_TREE, MOVE_MOUNT, MOUNT_SETATTR = 428, 429, 442
CWD, CLONE, EMPTY_PATH, FROM_EMPTY_PATH, IDMAP = -100, 1, 0x1000, 4, 0x100000
libc = ctypes.CDLL(None, use_errno=True)


class Container:
    def __init__(self, mount, first_id):
        holder = subprocess.Popen(["unshare", "--user", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        for kind in "uid", "gid":
            Path(f"/proc/{holder.pid}/{kind}_map").write_text(f"0 {first_id} 65536")
        self.users, self.path = f"/proc/{holder.pid}/ns/user", mount.with_suffix(".mapped")
        self.path.mkdir()
        tree, change = libc.syscall(OPEN_TREE, CWD, bytes(mount), CLONE), (ctypes.c_uint64 * 4)(IDMAP, 0, 0, os.open(self.users, os.O_RDONLY))
        assert libc.syscall(MOUNT_SETATTR, tree, b"", EMPTY_PATH, change, ctypes.c_size_t(32)) == 0, os.strerror(ctypes.get_errno())
        assert libc.syscall(MOVE_MOUNT, tree, b"", CWD, bytes(self.path), FROM_EMPTY_PATH) == 0
        os.close(tree)

    def start(self, user, script):
        enter = ["unshare", "--mount", "nsenter", f"--user={self.users}", f"--setuid={user}", f"--setgid={user}"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        return subprocess.Popen([*enter, "sh", "-ec", script], cwd=self.path, text=True, **pipes)

    def says(self, user, script):
        return self.start(user, script).communicate(timeout=60)[0].strip()


def access_list_refusal(path):
    entries = [(1, 6, 0), (2, 6, 101001), (4, 0, 0), (16, 6, 0), (32, 0, 0)]
    try:
        return os.setxattr(path, "system.posix_acl_access", struct.pack("I", 2) + b"".join(struct.pack("HHI", *entry) for entry in entries))
    except OSError as error:
        return error.errno


def run(rig):
    def expect(container, user, script, wanted=""):
        said = container.says(user, script)
        rig.expect(said.endswith(wanted) if wanted else not said, f"to user {user}, `{script}` said {said!r}")

    rig.start(latency="2")
    a, b = rig.mount("a", "--id-mapped"), rig.mount("b", "--id-mapped")
    here, there = Container(a, 100000), Container(b, 200000)
    expect(here, 0, "mkdir -m 1777 shared; mkdir home; chown 1000:1000 home")
    expect(here, 1000, "mkdir -m 700 home/private; touch shared/file; ln -s file shared/link; mkfifo shared/fifo")
    owners = "stat -c %u:%g home home/private shared/* | uniq"
    expect(there, 1001, f"echo $({owners}) alone", "1000:1000 alone")
    rig.expect(sh("sh", "-c", f"cd {a}; {owners}") == "1000:1000\n", "the volume holds a machine's ids")
    expect_no_difference(rig, here.path, "stat", "-c", "%u:%g", *["home", "shared/file"] * 300)
    expect_no_difference(rig, a, "stat", "-c", "%u:%g", *["home", here.path / "home"] * 300)
    rig.expect(access_list_refusal(here.path / "shared/file") == errno.EOPNOTSUPP, "an access list was taken")

    rig.tarn("upgrade", b, check=True, prefix=rig.host("b"))
    expect(there, 1001, "rm -f shared/file", "Operation not permitted")
    expect(there, 1001, "ls home/private", "Permission denied")
    expect(there, 1000, "rm shared/file; mv home/private shared")
    expect(there, 0, "chown 5 shared; rm shared/link; mv shared/private home")

    former_owner = here.start(1000, "exec perl -e '$| = 1; open F, q(>shared/mine); print qq(\\n); <STDIN>; print chmod 04777, *F'")
    former_owner.stdout.readline()
    expect(there, 0, "chown 0:0 shared/mine")
    rig.expect(former_owner.communicate("\n", timeout=60)[0] == "0", "a former owner changed the mode of root's file")
