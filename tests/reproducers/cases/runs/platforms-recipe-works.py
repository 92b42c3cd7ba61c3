"""The recipe in docs/platforms.md works under runc and gVisor, through a killed daemon and two lapses."""
import os
import re
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TIMEOUT = 400
PAGE = Path(__file__).parents[4] / "docs/platforms.md"
LAPSE_SECONDS = 36
# It saves what a client sends, and answers with what the file held before.
SERVER = """
import socket, sys
server = socket.create_server(("", int(sys.argv[1])))
print("ready", flush=True)
while True:
    with server.accept()[0] as client:
        with open("file") as file:
            old = file.read()
        new = client.recv(99).decode()
        with open("file", "w") as file:
            file.write(new)
        client.send(old.encode())
"""


class Workspace:
    def __init__(self, rig, number, runtime):
        self.rig, self.port, self.name = rig, 3000 + number, f"ws{number}"
        self.title = runtime
        self.prepare, self.start, self.enter, self.pause = re.findall(r"```sh\n(.*?)```", PAGE.read_text(), re.DOTALL)[:4]
        self.directory, bundle = rig.home / self.name, rig.home / f"{self.name}.bundle"
        (bundle / "rootfs/usr").mkdir(parents=True), self.directory.mkdir()
        subprocess.run(["mount", "--bind", "-o", "ro", "/usr", bundle / "rootfs/usr"], check=True)
        for link in "bin", "lib", "lib64":
            (bundle / "rootfs" / link).symlink_to(f"usr/{link}")
        self.tenant = rig.host(f"{self.name}-tenant")
        self.address = f"10.200.0.{len(rig.hosts) + 1}"
        self.env = rig.env | {"PATH": f"{rig.home}/bin:{os.environ['PATH']}", "template": f"{rig.url}@v1", "workspace": f"s3://b/{self.name}", "dir": str(self.directory),
                              "bundle": str(bundle), "name": f"{rig.home.suffix[1:]}-{number}".lstrip("_"), "runtime": f"{runtime} --root {rig.home}/{self.name}.state"}
        files = f"--pid-file {self.directory}.pid --log-file {self.directory}.log --cache-dir {self.directory}.cache"
        prepare = self.prepare.replace("tarn mount", f"tarn mount {files}")
        assert self.shell(prepare, f"python3 server.py {self.port}", host=rig.host(self.name)).wait(60) == 0
        self.other = rig.mount(f"{self.name}-other", url=self.env["workspace"])

    def shell(self, script, command="", host=()):
        return subprocess.Popen([*(host or self.tenant), "sh", "-ec", script], env=self.env | {"command": command}, cwd="/", stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)

    def expect(self, holds, finding):
        self.rig.expect(holds, f"{self.title}: {finding}")

    def begin(self):
        self.job = self.shell(self.start)
        assert self.job.stdout.readline() == "ready\n", self.title

    def save(self, text):
        with socket.create_connection((self.address, self.port), 60) as client:
            client.send(text.encode())
            return client.recv(99).decode()

    def exchange(self, word):
        (self.other / "file").write_text(word)
        self.expect(self.save("saved") == word and (self.other / "file").read_text() == "saved", f"{word}, its server and another mount disagree")
        found = self.shell(self.enter, "cat file; id -u; grep CapEff /proc/self/status").communicate(timeout=60)[0].split()
        self.expect(found == ["saved1000", "CapEff:", "0" * 16], f"{word}, a later command said {found}")

    def signal(self, number):
        self.rig.note_fault()
        os.kill(int(Path(f"{self.directory}.pid").read_text()), number)

    def lapse(self):
        self.signal(signal.SIGSTOP)
        (self.other / "meanwhile").write_text("work"), time.sleep(LAPSE_SECONDS)
        self.signal(signal.SIGCONT)
        while self.rig.tarn("status", self.directory).returncode:
            time.sleep(0.2)


def play(it):
    it.begin()
    it.exchange("at first")
    before = time.monotonic()
    it.shell(it.enter, "mkdir many; for name in $(seq 100); do echo work >many/$name; done").wait(120)
    print(f"{it.title}: 100 files took {time.monotonic() - before:.2f} s")
    it.expect(len(os.listdir(it.other / "many")) == 100, "a later command's files are missing")
    it.signal(signal.SIGKILL)
    it.exchange("after a killed daemon")
    it.lapse()
    it.exchange("after a lapse that lost nothing")

    # gVisor would keep a lock to itself.
    holder = it.shell('tarn run "$dir" --join -- flock "$dir/file" sh -c "echo; sleep 600"')
    holder.stdout.readline()
    it.lapse()
    statuses = it.job.wait(60), holder.wait(60)
    it.expect(statuses == (125, 125), f"a lost lock gave {statuses}")
    it.begin()
    it.exchange("after a new start")
    stop, unmount = re.split(r"^wait .*", it.pause, flags=re.MULTILINE)
    statuses = [it.shell(stop).wait(60), it.job.wait(60), it.shell(unmount).wait(60)]
    it.expect(statuses == [0, 128 + signal.SIGKILL, 0], f"pausing it gave {statuses}")


def run(rig):
    rig.start(latency="50")
    (rig.home / "bin").mkdir(), (rig.home / "bin/tarn").symlink_to(rig.binary)
    template = rig.mount("template")
    for name, text in ("server.py", SERVER), ("file", "old"):
        (template / name).write_text(text)
    subprocess.run(["chown", "-R", "1000:1000", template], check=True)
    rig.umount("template"), rig.tarn("snapshot", rig.url, "v1", check=True)
    workspaces = [Workspace(rig, number, runtime) for number, runtime in enumerate(("runc", "runsc --network=host"))]
    try:
        with ThreadPoolExecutor() as pool:
            list(pool.map(play, workspaces))
    finally:
        # Their cgroups would outlast the case.
        for it in workspaces:
            it.shell('$runtime delete --force "$name"').wait(60)
