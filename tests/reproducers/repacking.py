"""A volume that ages under faults, beside all that may still need its old packs. A seed chooses every step."""
import json
import os
import random
import subprocess
import threading
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import BinaryIO

from rig import Bug, Rig
from secrecy import key_file, shows

Files = dict[str, bytes]
MIB = 1 << 20
PLANT = b"zq7Xplanted9Kw"
# A visit's pack is then too large and too full to be emptied for space, and is thin.
SMALL = [f"{PLANT.decode()}{number % 6}/d{number % 48}/f{number}" for number in range(3000)]
SMALL_BYTES, VISITED = 16_000, 150
STORM = {"error_rate": 0.05, "throttle_rate": 0.05, "conflict_rate": 0.03, "lost_reply_rate": 0.03}


def files_in(root: Path) -> Files:
    return {str(path.relative_to(root)): path.read_bytes() for path in root.rglob("*") if path.is_file()}


class History:
    def __init__(self, rig: Rig, seed: int) -> None:
        self.rig, self.seed, self.luck = rig, seed, random.Random(seed)
        self.prefix = f"s3://b/{seed}"
        self.url, self.is_encrypted, self.keeps_history = f"{self.prefix}/v", seed % 2 == 1, seed % 4 >= 2
        self.files: Files = {}
        self.kept: dict[str, Files] = {}  # By URL: forks, snapshots, points and a copy.
        self.readers: dict[Path, Files] = {}
        self.removed: list[tuple[BinaryIO, bytes]] = []
        self.steps = 0

    def tarn(self, *words: object) -> str:
        return str(self.rig.tarn(*words, check=True).stdout)

    def require(self, holds: bool, what: str) -> None:
        if not holds:
            raise Bug(f"seed {self.seed}, step {self.steps}: {what}")

    def compare(self, root: Path, files: Files) -> None:
        found = files_in(root)
        wrong = sorted(name for name in found.keys() | files.keys() if found.get(name) != files.get(name))
        self.require(not wrong, f"{root.name} differs in {wrong[:3]}")

    def mount(self, name: str, *flags: str, url: str = "") -> Path:
        return Path(self.rig.mount(name, "--cache-size", self.luck.choice(["0", "16MiB", "1GiB"]), *flags, url=url or self.url))

    def mount_all(self) -> None:
        self.steward, self.writer = self.mount("a", "--restart"), self.mount("b", "--restart")
        self.follower = self.mount("r", "--read-only")

    def unmount_all(self) -> None:
        for file, content in self.removed:
            with file:
                self.require(file.read() == content, "a removed file that was open has changed")
        self.removed.clear()
        for mount in self.follower, self.writer, self.steward:
            self.tarn("umount", mount)

    def content(self, size: int) -> bytes:
        return (PLANT + self.luck.randbytes(size) if size < MIB or self.luck.random() < 0.6 else (PLANT + self.luck.randbytes(99)) * size)[:size]

    def save(self, name: str, content: bytes) -> None:
        (self.writer / name).write_bytes(content)
        self.files[name] = content

    def visit(self, names: list[str]) -> None:
        contents = {name: self.content(SMALL_BYTES) for name in names}
        threads = [threading.Thread(target=lambda part: [self.save(it, contents[it]) for it in part], args=[names[at::8]]) for at in range(8)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        self.require(all(self.files.get(name) is contents[name] for name in names), "a save has failed")

    def edit_large_file(self) -> None:
        name = f"large{self.luck.randrange(2)}"
        content = bytearray(self.files.get(name, b""))
        with open(os.open(self.writer / name, os.O_RDWR | os.O_CREAT), "r+b", buffering=0) as file:
            for _ in range(self.luck.randrange(1, 30)):
                at, draw = self.luck.randrange(24 * MIB), self.luck.random()
                if draw < 0.05:
                    file.truncate(at)
                    content = content[:at].ljust(at, b"\0")
                    continue
                piece = self.content(self.luck.randrange(1, 9 * MIB if draw < 0.2 else 70_000))
                os.pwrite(file.fileno(), piece, at)
                content = content.ljust(at, b"\0")
                content[at:at + len(piece)] = piece
        self.files[name] = bytes(content)

    def work(self) -> None:
        self.visit(self.luck.sample(SMALL, VISITED))
        self.edit_large_file()
        name = self.luck.choice(SMALL)
        self.removed.append(((self.writer / name).open("rb"), self.files[name]))
        (self.writer / name).unlink()
        self.save(name, self.content(SMALL_BYTES))

    def collect(self, *words: str) -> "subprocess.Popen[bytes]":
        """Starts a collection, which may be killed."""
        return subprocess.Popen([self.rig.binary, "gc", *(words or [self.url])], env=self.rig.env)

    def beside_work(self, fault: Callable[[], object]) -> None:
        pause, collections = self.luck.random(), [self.collect() for _ in range(self.luck.randrange(1, 3))]
        nemesis = threading.Timer(pause, fault)
        nemesis.start()
        self.work()
        nemesis.join()
        self.require(not any(it.wait() for it in collections), "a collection has failed")

    # The steps.

    def kill_daemon(self) -> None:
        self.beside_work(lambda: os.kill(int(Path(f"{self.steward}.pid").read_text()), 9))

    def upgrade(self) -> None:
        mount = self.luck.choice([self.steward, self.writer, self.follower])
        self.beside_work(lambda: self.rig.expect(self.rig.tarn("upgrade", mount).returncode == 0, f"seed {self.seed}: an upgrade was refused"))

    def storm(self) -> None:
        self.rig.control(**STORM)
        self.beside_work(lambda: None)
        self.rig.control(**dict.fromkeys(STORM, 0))

    def outage(self) -> None:
        self.beside_work(lambda: (self.rig.control(down=True), time.sleep(2), self.rig.control(down=False)))

    def keep(self) -> None:
        """Takes something that needs the present packs, while they are being given up."""
        self.work()
        kind = self.luck.choice(["snapshot", "fork", "copy", "now"])
        if kind == "now":
            self.tarn("gc", self.url)  # The latest point is the last checkpoint.
        collection = self.collect()
        time.sleep(self.luck.random() / 2)
        if kind == "now":
            self.readers[self.mount(f"now{self.steps}", url=f"{self.url}@now")] = dict(self.files)
        else:
            url = {"snapshot": f"{self.url}@s{self.steps}", "fork": f"{self.prefix}/f{self.steps}", "copy": f"{self.prefix}/copy"}[kind]
            self.tarn(kind, self.url, url.rpartition("@")[2])
            self.kept[url] = dict(self.files)
        self.require(collection.wait() == 0, "a collection has failed")

    def pause_and_collect(self) -> None:
        """Two fleets' collections meet a paused volume, and one is killed."""
        self.work()
        self.unmount_all()
        if self.keeps_history:
            time.sleep(1.1)
            self.kept[f"{self.url}@{datetime.now(UTC):%FT%TZ}"] = dict(self.files)
            time.sleep(1.1)
        first, second = self.collect(), self.collect("--all", self.prefix)
        time.sleep(self.luck.random())
        first.kill(), first.wait()
        self.require(second.wait() == 0, "a fleet's collection has failed")
        self.mount_all()

    def run(self, steps: int) -> None:
        rig = self.rig
        rig.env.pop("TARN_KEY_FILE", None)
        if self.is_encrypted:
            rig.env["TARN_KEY_FILE"] = str(key_file(rig, "own", 1))
        self.tarn("create", self.url, "--quota", "1GB", *([] if self.keeps_history else ["--keep", "off"]))
        self.mount_all()
        for name in SMALL:
            (self.writer / name).parent.mkdir(parents=True, exist_ok=True)
        self.visit(SMALL)
        choices = [self.kill_daemon, self.upgrade, self.storm, self.outage, self.keep, self.keep, self.keep, self.pause_and_collect]
        for self.steps in range(steps):
            step = self.luck.choice(choices)
            print(f"{time.strftime('%T')} seed {self.seed}, step {self.steps}: {step.__name__}", flush=True)
            step()
            self.compare(self.luck.choice([self.steward, self.writer, self.follower]), self.files)
        self.finish()

    def finish(self) -> None:
        self.unmount_all()
        self.tarn("gc", self.url)
        for reader, files in self.readers.items():
            self.compare(reader, files)
            self.tarn("umount", reader)
        for url, files in (self.kept | {self.url: self.files}).items():
            self.compare(self.mount("check", "--read-only", url=url), files)
            self.tarn("umount", self.rig.home / "check")
            self.require(self.rig.tarn("fsck", url, "--data").returncode == 0, f"{url} is damaged")
        if self.is_encrypted:
            objects = (self.rig.home / "store").glob(f"**/{self.seed}.d/**/*.o")
            shown = [shows(path.read_bytes(), [PLANT]) for path in objects]
            self.require(bool(shown) and not any(shown), "the store has something in the clear")
        for url in self.kept:
            if "@s" in url:
                self.tarn("snapshot", self.url, url.rpartition("@")[2], "--delete")
            elif "@" not in url:
                self.tarn("destroy", url, "--yes")
        self.tarn("history", self.url, "--keep", "off")
        self.tarn("gc", self.url)
        sizes = json.loads(self.tarn("list", self.url, "--sizes", "--json"))["sizes"]
        hints = [path.stat().st_size for path in (self.rig.home / "store").glob(f"**/{self.seed}.d/v.d/hint.d/**/*.o")]
        self.require(len(hints) <= 1 and sizes["stored_bytes"] - sum(hints) <= 1.5 * sizes["live_bytes"] + MIB, f"a leak: {sizes}, with hints of {hints}")
        self.require(self.rig.tarn("fsck", self.url, "--data").returncode == 0, "the last collection has done damage")
