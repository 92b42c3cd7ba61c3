"""An open that the kernel has allowed by a mode which it has kept is refused if that mode has changed since."""
import errno
import os

import cached

USER = 1000
OPENS = {"read": (0o644, 0o600, os.O_RDONLY), "write": (0o666, 0o644, os.O_WRONLY), "directory": (0o755, 0o711, os.O_DIRECTORY), "spared": (0o666, 0o644, os.O_RDONLY)}


def start(path, flags):
    """A process that opens `path` at the word, and ends with the errno."""
    (told, tell), child = os.pipe(), os.fork()
    if not child:
        os.setgid(USER), os.setuid(USER), os.read(told, 1)
        try:
            os.open(path, flags)
        except OSError as error:
            os._exit(error.errno)
        os._exit(0)
    return child, tell


def run(rig):
    rig.start(latency="1")
    there = rig.mount("a")
    for name, (mode, _, flags) in OPENS.items():
        (there / name).mkdir() if flags == os.O_DIRECTORY else (there / name).write_text("secret")
        (there / name).chmod(mode)
    here = cached.mount(rig, "b")
    children = {name: start(here / name, flags) for name, (_, _, flags) in OPENS.items()}
    cached.warm(here, *(here / name for name in OPENS))
    rig.pause("b")
    for child, tell in children.values():
        os.write(tell, b".")
        cached.await_request(child)
    for name, (_, mode, _) in OPENS.items():
        (there / name).chmod(mode)
    rig.resume("b")
    for name, (child, _) in children.items():
        error = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        rig.expect(error == (0 if name == "spared" else errno.EACCES), f"{name}: the open gave {os.strerror(error)}")
