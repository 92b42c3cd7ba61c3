"""A caller that a security module keeps the daemon from tracing may only read, unless the mount is a best-effort one. Heirs keep to that.

Landlock lets a process trace only those that are under its own rules.
"""
import errno
import fcntl
import os
import subprocess

CONFINE = """
import ctypes, os, struct, sys
BIND_TCP, NET_PORT = 1, 2
libc = ctypes.CDLL(None)
rules = libc.syscall(444, struct.pack("2Q", 0, BIND_TCP), 16, 0)
assert rules >= 0 and libc.syscall(445, rules, NET_PORT, struct.pack("2Q", BIND_TCP, 0), 0) == 0 and libc.syscall(446, rules, 0) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"""
# It stays, and runs what it is sent under the same rules as the daemon.
SHELL = 'while read -r line; do sh -c "$line" >&2; echo $?; done'


def outcome(call):
    try:
        call()
    except OSError as error:
        return errno.errorcode[error.errno]
    return "success"


def run(rig):
    rig.start(latency="5")
    there = rig.mount("there")
    shell = subprocess.Popen([*rig.host("here"), "python3", "-c", CONFINE, "sh", "-c", SHELL], env=rig.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def confined(line):
        print(line, file=shell.stdin, flush=True)
        return shell.stdout.readline() == "0\n"

    (here := rig.home / "here").mkdir()
    for flag, wanted in ("", "EPERM"), ("--best-effort", "success"):
        assert confined(f"{rig.binary} mount {rig.url} {here} --cache-size 0 --log-file {here}.log {flag}")
        for daemon in "first", "heir":
            name = f"{daemon}{flag}"
            rig.expect(confined(f"echo seen >{here}/{name}"), f"{name}: a caller that can be traced could not write")
            with open(here / name, "rb") as file:
                assert file.read() == b"seen\n"
                outcomes = {
                    "lock": outcome(lambda file=file: fcntl.flock(file, fcntl.LOCK_SH)),
                    "create": outcome((here / f"{name}.new").touch),
                    "rewrite": outcome(lambda name=name: (here / name).write_text("hidden")),
                    "mkdir": outcome((here / f"{name}.directory").mkdir),
                }
            rig.expect(set(outcomes.values()) == {wanted}, f"{name}: {outcomes}")
            is_changed = (there / name).read_text() != "seen\n" or os.path.exists(there / f"{name}.new")
            rig.expect(is_changed == bool(flag), f"{name}: the volume has {'' if is_changed else 'not '}changed")
            assert confined(f"{rig.binary} upgrade {here}")
        rig.umount("here").check_returncode()
    rig.expect("security module" in rig.log("here"), "the log does not say why")
