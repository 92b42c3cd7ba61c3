"""The last release shares a volume of level 2 with this build, whichever is the steward, and each takes over the other's mounts in use.

It is kept from what needs level 3. `scripts/test-releases.sh` runs this with that release as LAST_TARN.
"""
import contextlib
import fcntl
import itertools
import json
import mmap
import os
import subprocess
import threading
import time

from connections import Connection, FailedError
from secrecy import key_file
from stored_volumes import describe, fill
from upgrade import change
from upgrade import fill as fill_files
from watching import CREATE, MOVED_TO, Watches

TIMEOUT = 600
# Each line that it is sent is saved, and then printed.
SAVER = 'while read -r name; do echo "$name" > "$0/$name.new" && mv "$0/$name.new" "$0/$name" && echo "$name"; done'


class Releases:
    def __init__(self, rig):
        self.rig, self.last, self.this, self.numbers = rig, os.environ["LAST_TARN"], rig.binary, itertools.count()

    def tarn(self, binary, *argv, check=True):
        self.rig.binary = binary
        return self.rig.tarn(*argv, prefix=self.rig.host("operator"), check=check)

    def mount(self, binary, *flags, url=None):
        self.rig.binary = binary
        return self.rig.mount(f"m{next(self.numbers)}", *flags, url=url)

    def create(self, binary, name):
        self.rig.url = f"s3://b/{name}"
        self.tarn(binary, "create", self.rig.url)

    def unmount(self, *points):
        for point in points:
            self.tarn(self.this, "umount", point)

    def expect_refusal(self, words, binary, *argv):
        done = self.tarn(binary, *argv, check=False)
        self.rig.expect(done.returncode and words in done.stderr, f"{argv} was not clearly refused: {done.stderr}")

    def expect_sound(self, url, tree):
        for binary in self.last, self.this:
            self.tarn(binary, "fsck", url, "--data")
            point = self.mount(binary, "--read-only", "--cache-size", "0", url=url)
            self.rig.expect(describe(point) == tree, f"{binary} finds another tree in {url}")
            self.unmount(point)

    def expect_no_misreading(self, *points):
        for point in points:
            self.rig.expect("does not understand" not in self.rig.log(point.name), f"{point.name} was sent what it could not read")


def is_locked(path):
    with open(path, "r+b") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def share(releases, first, second, name):
    """The `first` makes the volume and is its steward. Both builds have the same cache."""
    rig, cache = releases.rig, releases.rig.home / "cache"
    releases.create(first, name)
    url, points = rig.url, [releases.mount(binary) for binary in (first, second, second, first)]
    files = fill_files(*points[:2])
    for here, there in itertools.permutations(points[:2]):
        watches = Watches()
        watches.add(there, CREATE | MOVED_TO)
        change(here, files)
        wrong = [it for it in files if (there / it).read_bytes() != files[it]]
        rig.expect(not wrong, f"{name}: {wrong} are wrong on {there.name}")
        with open(here / "log", "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            rig.expect(is_locked(there / "log"), f"{name}: a lock does not hold on {there.name}")
        writer = Connection(here / "db", "pragma journal_mode = wal", "create table if not exists t (x)", "delete from t", "insert into t values (7)")
        try:
            rig.expect(not Connection(there / "db", timeout=0).ask("select 1 from t"), f"{name}: two mounts share a database in WAL mode")
        except FailedError as error:
            rig.expect("locking protocol" in str(error), f"{name}: the second mount of a database got {error}")
        writer.close()
        fill(here, here.name)
        files["log"] += f"{here.name}\n".encode()
        rig.expect(watches.hears(here.name), f"{name}: no event came on {there.name}")
        os.close(watches.descriptor)
    releases.expect_refusal("of an earlier release", releases.this, "catch-up", points[0])
    releases.expect_refusal("of an earlier release", releases.this, "catch-up", points[1])
    releases.expect_refusal("do not speak that level", releases.this, "level", url, "--raise", "3")

    # This build replaces no file through a mount of the last release.
    trees, (target, witness) = {}, points[:2] if first == releases.this else points[1::-1]
    for number, (maker, user) in enumerate([(first, second), (second, first)]):
        releases.tarn(maker, "snapshot", url, f"s{number}")
        releases.tarn(maker, "copy", url, f"{url}-copy{number}")
        trees[f"{url}@s{number}"] = trees[f"{url}-copy{number}"] = describe(points[0])
        releases.tarn(maker, "fork", url, fork := f"{url}-fork{number}")
        forked = releases.mount(user, url=fork)
        for round_, merger in enumerate([maker, user, maker]):
            (forked / f"merged{number}").write_text(str(round_))
            releases.tarn(merger, "merge", fork, target, "--theirs")
            rig.expect((witness / f"merged{number}").read_text() == str(round_), f"{name}: merge {round_} has not arrived")
        (forked / f"merged{number}").write_text("refused")
        releases.expect_refusal("release", releases.this, "merge", fork, witness, "--theirs")
        rig.expect((witness / f"merged{number}").read_text() == "2", f"{name}: a merge that was refused has changed a file")
        trees[fork] = describe(forked)
        releases.unmount(forked)
        releases.tarn(maker, "gc", url)
    fresh = releases.mount(releases.this, "--fork-of", f"{url}@s0", url=f"{url}-fresh")
    beside = releases.mount(releases.last, url=f"{url}-fresh")
    fill(beside, "beside")
    trees[f"{url}-fresh"] = describe(fresh)
    releases.unmount(fresh, beside)

    # The steward passes to the other release, and back.
    for lost, survivor in (points[0], points[1]), (points[1], points[3]):
        fill(lost, f"before-{lost.name}")
        tree = describe(lost)
        rig.kill(lost.name)
        rig.expect(describe(survivor) == tree, f"{name}: {survivor.name} lacks what {lost.name} had saved")
    trees[url] = tree
    releases.expect_no_misreading(*points)
    releases.unmount(*points[2:])
    for binary in second, first:
        releases.tarn(binary, "gc", url)
    for each, tree in trees.items():
        releases.expect_sound(each, tree)

    cached = []
    for binary in first, second:
        (point := rig.home / f"{name}-{len(cached)}").mkdir()
        releases.tarn(binary, "mount", url, point, "--cache-dir", cache, "--log-file", f"{point}.log")
        cached.append(point)
    rig.expect(all(describe(it) == trees[url] for it in cached * 2), f"{name}: a cache that both use gives other bytes")
    releases.unmount(*cached)


def take_over(releases):
    rig, saved, is_over = releases.rig, [], threading.Event()
    releases.create(releases.last, "taken")
    points = [releases.mount(releases.last, *flags) for flags in (["--restart", "--rejoin"], [])]
    for number in range(2000):
        (points[0] / f"listed{number}").symlink_to("nothing")

    def keep_saving(saver, prefix):
        for name in (f"{prefix}-{number}" for number in itertools.count()):
            saver.stdin.write(f"{name}\n"), saver.stdin.flush()
            if not rig.expect(saver.stdout.readline() == f"{name}\n", f"{name} was not saved") or is_over.wait(0.02):
                return
            saved.append(name)

    def use(here, there):
        """Goes on with the same descriptors after each upgrade."""
        path, watches = here / f"open-{here.name}", Watches()
        watches.add(here / "watched", CREATE)
        database = Connection(here / f"db-{here.name}", "pragma journal_mode = wal", "pragma synchronous = off", "create table t (x)")
        database.ask("begin", "select * from t", number=1)
        with open(path, "w+b", buffering=0) as file, open(here / f"log-{here.name}", "ab", buffering=0) as log, os.scandir(here) as listing:
            file.truncate(1 << 20), fcntl.flock(file, fcntl.LOCK_EX)
            pages, listed = mmap.mmap(file.fileno(), 0), []
            for step in range(1, 5):
                pages[step << 12], _ = step, log.write(b".")
                listed += [it.name for it in itertools.islice(listing, 300)]
                database.ask("begin immediate", f"insert into t values ({step})")
                yield
                database.ask("commit")
                rig.expect(database.value("select count(*) from t") == step, "a database has lost a commit")
                rig.expect(database.value("select count(*) from t", number=1) == 0, "a reader has lost its snapshot")
                rig.expect(is_locked(there / path.name), "a lock has been lost")
                pages.flush(), os.fsync(log.fileno())
                rig.expect((there / path.name).read_bytes()[step << 12] == step, "a store to a mapping has been lost")
                rig.expect((there / f"log-{here.name}").read_bytes() == b"." * step, "an append has been lost")
                (there / "watched" / f"{here.name}-{step}").touch()
                rig.expect(watches.hears(f"{here.name}-{step}"), "a watch has gone deaf")
            listed = [it for it in listed + [it.name for it in listing] if it.startswith("listed")]
            rig.expect(len(listed) == len(set(listed)) == 2000, f"a listing has {len(listed)} of 2000 names")
            pages.close()
        database.close()
        reader = Connection(there / f"db-{here.name}")
        rig.expect(reader.ask("select x from t") == [[1], [2], [3], [4]], "the other mount lacks a commit")
        reader.close()

    (points[0] / "watched").mkdir(), (points[0] / "saved").mkdir()
    savers, threads = [], []
    for point, prefix in itertools.product(points, [[], ["run"], ["run", "--join"]]):
        command = [*(prefix and [releases.last, *prefix, point, "--"]), "sh", "-c", SAVER, point / "saved"]
        savers.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=rig.env))
        threads.append(threading.Thread(target=keep_saving, args=(savers[-1], len(savers))))
        threads[-1].start()
    uses = [use(here, there) for here, there in itertools.permutations(points)]
    for binary, point in zip([releases.this, releases.last, releases.this, releases.this], [points[0], points[0], points[1], points[0]], strict=True):
        list(map(next, uses))
        releases.tarn(binary, "upgrade", point)
        rig.await_heir(point.name)
        for each in releases.last, releases.this:
            done = rig.tarn("run", "--join", point, "--", "touch", point / "joined", prefix=["sh", "-c", 'shift; exec "$0" "$@"', each])
            rig.expect(done.returncode == 0, f"{each} could not join a run: {done.stderr}")
    list(map(list, uses))
    is_over.set()
    for saver, thread in zip(savers, threads, strict=True):
        thread.join(), saver.stdin.close()
    rig.expect(not any(saver.wait() for saver in savers), "a run has failed")
    lacking = [name for name in saved if (points[1] / "saved" / name).read_text() != f"{name}\n"]
    rig.expect(saved and not lacking, f"{lacking} have been lost")
    rig.restart(points[0].name)
    releases.tarn(releases.this, "catch-up", points[0])
    releases.expect_no_misreading(*points)

    releases.tarn(releases.this, "level", rig.url, "--raise", "3")
    releases.expect_refusal("it is at level 3", releases.last, "upgrade", points[0])
    for command in ["gc"], ["fork", "s3://b/never"], ["destroy", "--yes"]:
        releases.expect_refusal("it is at level 3", releases.last, command[0], rig.url, *command[1:])
    tree = describe(points[0])
    releases.unmount(*points)
    rig.expect(describe(releases.mount(releases.this, "--cache-size", "0")) == tree, "the raised volume has another tree")
    releases.tarn(releases.this, "fsck", rig.url, "--data")


def keep_out(releases):
    url, key = "s3://b/encrypted", ("--key-file", key_file(releases.rig, "own", 1))
    releases.tarn(releases.this, "create", url, *key)
    for command in ["gc"], ["fsck"], ["fork", "s3://b/never"], ["destroy", "--yes"]:
        releases.expect_refusal("it has format 10", releases.last, command[0], url, *command[1:])
    releases.expect_refusal("", releases.last, "create", url)
    releases.rig.expect(json.loads(releases.tarn(releases.this, "level", url, "--json", *key).stdout)["level"] == 3, "it is not at level 3")


def keep_key(releases):
    """The last release's agent knows of no key, and must not mount in the clear for a caller who has given one."""
    rig, socket = releases.rig, releases.rig.home / "agent/socket"
    releases.create(releases.this, "clear")
    (point := rig.home / "by-the-agent").mkdir()
    subprocess.Popen([releases.last, "agent", "--socket", socket, "--cache-dir", rig.home / "agents-cache", "--log-file", f"{point}.log"], env=rig.env)
    while releases.tarn(releases.this, "agent", "list", "--socket", socket, check=False).returncode:
        time.sleep(0.05)
    done = rig.tarn("mount", rig.url, point, "--key-file", key_file(rig, "own", 1), env={"TARN_AGENT": str(socket)})
    rig.expect(done.returncode and not os.path.ismount(point), f"the last release's agent has ignored a key: {done}")
    rig.tarn("mount", rig.url, point, env={"TARN_AGENT": str(socket)}, check=True)


def keep_stop(releases):
    """A mount that has stopped for lost writes does not go back to the last release, which would let it write."""
    rig = releases.rig
    releases.create(releases.this, "stopped")
    point = releases.mount(releases.this, "--restart")
    (point / "file").write_text("saved")
    file = os.open(point / "file", os.O_WRONLY | os.O_TRUNC)
    os.write(file, b"lost")
    rig.restart(point.name)
    with contextlib.suppress(OSError):
        os.close(file)
    releases.expect_refusal("has stopped for lost writes", releases.last, "upgrade", point)
    for command in "upgrade", "rejoin":
        releases.tarn(releases.this, command, point)
    releases.tarn(releases.last, "upgrade", point)


def run(rig):
    releases = Releases(rig)
    rig.start(latency="2")
    keep_key(releases), keep_stop(releases)
    take_over(releases)
    share(releases, releases.last, releases.this, "under-the-last")
    share(releases, releases.this, releases.last, "under-this")
    keep_out(releases)
