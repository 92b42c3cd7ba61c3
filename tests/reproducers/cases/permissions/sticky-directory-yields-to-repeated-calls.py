"""Root of a user namespace cannot move, out of a sticky directory, what another mount has taken from one of that namespace's ids.

The calls go through io_uring, behind which the daemon cannot see a caller's rights, and several run at once. The kernel keeps the old owner
of a directory because it has cached the name, and that of a file because writes make it discard what its lookups show.
"""
import ctypes
import mmap
import os
import signal
import struct
import subprocess

ROUNDS, CALLS = 100, 8
SYS_IO_URING_SETUP, SYS_IO_URING_ENTER, IORING_OP_RENAMEAT, IORING_OFF_SQES, IOSQE_ASYNC = 425, 426, 35, 0x10000000, 16
SUBORDINATE = 100001
libc = ctypes.CDLL(None)


def make_namespace():
    command = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups", "unshare", "--user", "sh", "-c", "echo; exec sleep infinity"]
    holder = subprocess.Popen(command, stdout=subprocess.PIPE)
    holder.stdout.readline()
    for name in "uid_map", "gid_map":
        with open(f"/proc/{holder.pid}/{name}", "w") as table:
            table.write("0 1000 1\n1 100000 65536\n")
    return os.open(f"/proc/{holder.pid}/ns/user", os.O_RDONLY)


def rename_at_once(directory):
    parameters, source, target = map(ctypes.create_string_buffer, [120, b"theirs", b"moved"])
    ring = libc.syscall(SYS_IO_URING_SETUP, CALLS, parameters)
    offsets = struct.unpack("30I", parameters.raw)
    tail, array = offsets[11], offsets[16]
    queue, entries = mmap.mmap(ring, 4096), mmap.mmap(ring, 64 * CALLS, offset=IORING_OFF_SQES)
    for number in range(CALLS):
        names = ctypes.addressof(target), ctypes.addressof(source)
        struct.pack_into("BBHiQQi", entries, 64 * number, IORING_OP_RENAMEAT, IOSQE_ASYNC, 0, directory, *names, directory)
        struct.pack_into("I", queue, array + 4 * number, number)
    struct.pack_into("I", queue, tail, CALLS)
    assert libc.syscall(SYS_IO_URING_ENTER, ring, CALLS, CALLS, 1, 0, 0) == CALLS


def is_moved(namespace, here, there, is_directory, is_taken=True):
    here.mkdir(), here.chmod(0o1777)
    (there / "theirs").mkdir() if is_directory else (there / "theirs").touch()
    os.chown(there / "theirs", SUBORDINATE, SUBORDINATE)
    directory, (paused, say_paused), (resumed, resume) = os.open(here, os.O_RDONLY), os.pipe(), os.pipe()
    if not (user := os.fork()):
        os.setgroups([]), libc.setns(namespace, 0), os.setgid(0), os.setuid(0)
        held = os.open("theirs", os.O_RDONLY if is_directory else os.O_WRONLY, dir_fd=directory)
        writer = None if is_directory else os.fork()
        while writer == 0:
            os.pwrite(held, b"x", 0)
        os.write(say_paused, b"."), os.read(resumed, 1)
        rename_at_once(directory)
        writer and os.kill(writer, signal.SIGKILL)
        os._exit(0)
    os.read(paused, 1)
    is_taken and os.chown(there / "theirs", 0, 0)
    os.write(resume, b".")
    assert os.waitpid(user, 0)[1] == 0
    for descriptor in directory, paused, say_paused, resumed, resume:
        os.close(descriptor)
    return (there / "moved").exists()


def run(rig):
    rig.start(latency="5")
    a, b, namespace = rig.mount("a"), rig.mount("b"), make_namespace()
    for kind in "directory", "file":
        assert is_moved(namespace, a / kind, b / kind, kind == "directory", is_taken=False)
        count = sum(is_moved(namespace, a / f"{kind}-{number}", b / f"{kind}-{number}", kind == "directory") for number in range(ROUNDS))
        rig.expect(count == 0, f"a user moved root's {kind} in a sticky directory, {count} times in {ROUNDS}")
