"""Commands that join at once are in one run. Its gate holds what each says, they are members for one another, and they share its fate."""
import os
import select
import signal
import socket
import subprocess
from pathlib import Path

from lost_extensions import kill_daemon

# It does each line that it is sent, and says so both by its output and by a descriptor that is exempt.
AGENT = """
import os, signal, socket, subprocess, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
for line in sys.stdin:
    found = str(eval(line)).encode() + b"\\n"
    os.write(int(sys.argv[1]), found), os.write(1, found)
"""


class Command:
    def __init__(self, rig, directory, *flags):
        self.unheld, exempt = os.pipe()
        self.process = subprocess.Popen([rig.binary, "run", directory, "--join", "--pass-fd", str(exempt), *flags, "--", "python3", "-c", AGENT, str(exempt)],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, pass_fds=[exempt], bufsize=0, cwd=directory)
        os.close(exempt)

    def do(self, line):
        self.process.stdin.write(line.encode() + b"\n")
        return os.read(self.unheld, 4096).decode().strip()

    def ask(self, line):
        self.do(line)
        return self.process.stdout.readline().decode().strip()

    def has_spoken(self):
        return bool(select.select([self.process.stdout], [], [], 0.5)[0])


def started(*commands):
    """Each is a member before the next is started."""
    return [command for make in commands if (command := make()).ask("1")]


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", "--restart")
    commands = [Command(rig, a) for _ in range(6)]
    networks = {it.ask("os.readlink('/proc/self/ns/net')") for it in commands}
    rig.expect(len(networks) == 1, f"six commands are in {len(networks)} runs")
    for it in commands:
        it.process.stdin.close()
    assert [it.process.wait(60) for it in commands] == [0] * 6

    agent = socket.create_server(str(rig.home / "agent"), family=socket.AF_UNIX)
    first, guest = started(lambda: Command(rig, a), lambda: Command(rig, a, "--pass-socket", rig.home / "agent"))
    outside = socket.create_server(("127.0.0.1", 3000))
    pid = guest.ask(f"(listener := socket.create_server('{rig.home}/inside', family=socket.AF_UNIX), stream := socket.create_connection(('127.0.0.1', 3000)), os.getpid())[2]")
    peer = outside.accept()[0]
    rig.tarn("upgrade", a, check=True)
    rig.pids["a"] = int((rig.home / "a.pid").read_text())
    guest.ask("open('file', 'w').close()")
    rig.control(down=True)
    guest.do("open('file', 'w').write('news'), stream.send(b'saved')")
    # None of these waits for the store.
    first.do(f"os.kill({pid}, signal.SIGUSR1)")
    first.do(f"(client := socket.socket(socket.AF_UNIX)).connect('{rig.home}/inside'), socket.send_fds(client, [b'?'], [0])")
    rig.expect(guest.do("len(socket.recv_fds(listener.accept()[0], 1, 1)[1])") == "1", "no descriptor was passed")
    guest.do(f"socket.socket(socket.AF_UNIX).connect('{rig.home}/agent')"), agent.accept()
    rig.expect(not guest.has_spoken() and not first.has_spoken() and not select.select([peer], [], [], 0)[0], "news left while the store was down")
    rig.control(down=False)
    assert peer.recv(5) == b"saved" and guest.process.stdout.readline()

    other, = started(lambda: Command(rig, a))
    other.process.kill(), other.process.wait()
    assert first.do("'alive'") == guest.do("'alive'") == "alive"
    os.kill(int(first.do("os.getppid()")), signal.SIGKILL)
    statuses = [it.process.wait(60) for it in (first, guest)]
    rig.expect(statuses == [125, 125] and not Path(f"/proc/{pid}/fd/0").exists(), f"after its keeper's death, the run's commands gave {statuses}")

    first, guest = started(lambda: Command(rig, a), lambda: Command(rig, a))
    guest.ask("""(job := subprocess.Popen(['python3', '-uc', 'import sys; print("work"); print(file=sys.stderr); input()'],
                                          stdin=-1, stdout=open('result', 'w'), stderr=-1)).stderr.readline()""".replace("\n", ""))
    guest.ask("(stream := socket.create_connection(('127.0.0.1', 3000)))")
    peer = outside.accept()[0]
    kill_daemon(rig)
    guest.do("job.communicate(b'\\n'), stream.send(b'published')")
    statuses = [it.process.wait(60) for it in (first, guest)]
    try:
        told = peer.recv(9)
    except ConnectionResetError:
        told = b""
    rig.expect((statuses, told) == ([125, 125], b""), f"after a guest's loss, its peer heard {told}, and the commands gave {statuses}")
