"""The ways to tell of a close that the checker's runs do not use. Each must wait until the store has the file."""
from leaks import expect_held

TIMEOUT = 300
MAKES = "file = os.open('file', os.O_CREAT | os.O_RDWR, 0o644); os.write(file, b'0'); os.fsync(file)"
OPENS = "file = os.open('file', os.O_RDWR)"
MAPS = "; pages = mmap.mmap(file, 1, prot=mmap.PROT_READ); pages[0]"
AWAITS_SIGNAL = "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1]); os.symlink(str(os.getpid()), 'pid')"
# Each has what the member prepares, what the outsider prepares, how the one tells, and how the other learns.
ON_ANY_MOUNT = {
    "a link count": (MAKES, OPENS, "os.unlink('file')", "until(lambda: not os.fstat(file).st_nlink)"),
    "a lock file": (MAKES, "", "os.unlink('file')", "until(lambda: succeeds(os.open, 'file', os.O_CREAT | os.O_EXCL))"),
    "a mode": (MAKES, OPENS, "os.chmod(file, 0o600)", "until(lambda: not os.fstat(file).st_mode & 0o77)"),
    "an attribute": (MAKES, OPENS, "os.setxattr(file, 'user.done', b'')", "until(lambda: os.listxattr(file))"),
    "a cached name": ("os.mkdir('old')", "os.stat('old')", "os.rename('old', 'new')", "until(lambda: not succeeds(os.open, 'old', os.O_PATH))"),
    "a time": ("os.mkdir('top')", "then = os.path.getmtime('top')", "os.mkdir('top/new')", "until(lambda: os.path.getmtime('top') != then)"),
    "a filled page": (MAKES + MAPS, OPENS + MAPS, "os.pwrite(file, b'1', 0), os.close(os.dup(file)), pages[0]", "time.sleep(0.3), until(lambda: pages[:] == b'1')"),
    "an awaited lock": (MAKES + "; fcntl.flock(file, fcntl.LOCK_EX)", OPENS, "os._exit(0)", "fcntl.flock(file, fcntl.LOCK_EX)"),
}
ON_ONE_MACHINE = {
    "a locked directory": ("top = os.open('.', 0); fcntl.flock(top, fcntl.LOCK_EX)", "top = os.open('.', 0)", "os.close(top)", "fcntl.flock(top, fcntl.LOCK_EX)"),
    "sigqueue": ("", AWAITS_SIGNAL, "libc.sigqueue(int(os.readlink('pid')), signal.SIGUSR1, 0)", "signal.sigwait([signal.SIGUSR1])"),
    "a pidfd": ("", AWAITS_SIGNAL, "signal.pidfd_send_signal(os.pidfd_open(int(os.readlink('pid'))), signal.SIGUSR1)", "signal.sigwait([signal.SIGUSR1])"),
    "death by a signal": ("", "run = os.pidfd_open(int(sys.argv[1]))", "os.kill(os.getpid(), signal.SIGKILL)", "select.select([run], [], [])"),
    "the end of a stream": ("server = socket.create_server(('', 7001))", "client = socket.create_connection(('127.0.0.1', 7001))", "server.accept()[0].close()", "client.recv(1)"),
    "fast open": ("", "server = socket.create_server(('', 7002))", "client = socket.socket(); client.sendto(b'x', socket.MSG_FASTOPEN, ('127.0.0.1', 7002))", "server.accept()"),
    # It comes last, since it makes later closes wait.
    "a FIFO": ("os.mkfifo('fifo'); fifo = os.open('fifo', os.O_RDWR)", "fifo = os.open('fifo', 0)", "os.write(fifo, b'x')", "os.read(fifo, 1)"),
}


def run(rig):
    rig.start()
    rig.mount("a"), rig.mount("b")
    for mount, ways in ("b", ON_ANY_MOUNT), ("a", ON_ANY_MOUNT | ON_ONE_MACHINE):
        for name, (inside, outside, tell, learn) in ways.items():
            expect_held(rig, f"{name} on {mount}", tell, learn, inside, outside, looks_on=mount)
