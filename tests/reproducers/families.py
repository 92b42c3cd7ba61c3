"""Seeded random families of forks, and a model of merges that follows the manual and knows nothing of the code.

A parent and its child must match a plain three-way merge, wherever the manual says that the base is known. Elsewhere a conflict is
allowed, but a merge that reports none may neither bring a version that the target has left behind, nor replace one that the source
has never had, nor pass over the source's own new work. A seed fixes the steps, but not the instant at which a merge is caught.
"""
import copy
import os
import random
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass, field

FILES = ["a", "b", "c", "d/e", "d/f", "d/g/h"]
DATABASE = ["db", "db-wal"]
PATHS = FILES + DATABASE
AS_USER = ("setpriv", "--reuid=1000", "--regid=1000", "--clear-groups")
STEPS, VOLUMES_MAX = 50, 4
PLACEHOLDER = ("placeholder", 0)
KEEP, TAKE, CONFLICT = "keep", "take", "conflict"


@dataclass
class Version:
    """What a volume has at a path, the event that made that, and every (event, content) that it has come to know there."""
    content: tuple | None = None
    event: int = 0
    known: frozenset = frozenset({(0, None)})


@dataclass
class Agreement:
    """What a fork and its parent last had in common at a path."""
    # There are several after a merge that may or may not have ended.
    bases: set
    is_known: bool = True
    # For each such merge: its target, what its source had, and the target's event if it has not changed the path.
    unfinished: list = field(default_factory=list)

    def verdicts(self, target, ours, theirs):
        if ours.content == theirs.content:
            return {KEEP}
        bases, verdicts = set(self.bases), set()
        for receiver, offered, event in self.unfinished:
            received = ours if receiver is target else theirs
            if received.content == offered:
                bases.add(offered)
            elif receiver is not target or received.event != event:
                verdicts.add(CONFLICT)
        return verdicts | {KEEP if theirs.content == base else TAKE if ours.content == base else CONFLICT for base in bases}


class Volume:
    def __init__(self, url, slot, parent, state):
        self.url, self.slot, self.parent, self.snapshots, self.top = url, slot, parent, [], None
        self.state, self.start = copy.deepcopy(state), copy.deepcopy(state)
        self.agreements = {path: Agreement({it.content}) for path, it in state.items()}

    def contents(self):
        return {path: it.content for path, it in self.state.items()}

    def read(self):
        found = dict.fromkeys(PATHS)
        for directory, directories, names in os.walk(self.top):
            directories[:] = [it for it in directories if not it.startswith(".tarn-merge-")]
            for path in (self.top / directory / it for it in names if not it.startswith(".tarn-merge-")):
                found[str(path.relative_to(self.top))] = PLACEHOLDER if path.is_symlink() else (path.read_text().rstrip(), path.stat().st_mode & 0o777)
        assert len(found) == len(PATHS), f"stray names: {found}"
        return found

    def sync(self):
        descriptor = os.open(self.top, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)


@dataclass
class Merge:
    source: Volume
    target: Volume
    url: str
    theirs: dict
    flags: list

    def is_of_present(self):
        return self.url == self.source.url

    def child(self):
        return self.source if self.source.parent is self.target else self.target if self.target.parent is self.source else None

    def verdicts(self, path):
        """Those that the manual allows, if it says that the base is known."""
        child = self.child()
        if child and self.is_of_present() and path in FILES and child.agreements[path].is_known:
            return child.agreements[path].verdicts(self.target, self.target.state[path], self.theirs[path])
        return None

    def outcomes(self, verdicts):
        winner = {"--ours": KEEP, "--theirs": TAKE}[self.flags[0]] if self.flags else CONFLICT
        return {winner if it == CONFLICT else it for it in verdicts}


class Family:
    def __init__(self, rig, seed, counts):
        self.rig, self.seed, self.counts, self.random = rig, seed, counts, random.Random(seed)
        self.volumes, self.log, self.events, self.has_rolled_back = [], [], iter(range(1, 10**6)), False
        # Only a wild one has snapshots, rollbacks, and merges between others than a parent and its child.
        self.is_wild, self.prefix = seed % 2, AS_USER if seed % 4 < 2 else ()

    def play(self):
        root = self.add(None, {path: Version() for path in PATHS}, "create")
        (root.top / "d/g").mkdir(parents=True)
        for path in ("", "d", "d/g") if self.prefix else ():
            os.chown(root.top / path, 1000, 1000)
        for path in ["db", *FILES[::2]]:
            self.save(root, path, self.fresh())
        for step in range(STEPS):
            volume, dice = self.random.choice(self.volumes), self.random.random()
            if len(self.volumes) < VOLUMES_MAX and (dice < 0.1 or step == 0):
                volume.sync()
                url, state = self.random.choice([(volume.url, volume.state), *volume.snapshots])
                fork = self.add(volume, state, "fork", url)
                self.doubt([fork] if self.has_rolled_back and url != volume.url else [])
            elif dice < 0.6:
                self.edit(volume, self.random.choice(FILES))
            elif dice < 0.65 and self.is_wild:
                volume.sync()
                self.tarn("snapshot", volume.url, f"n{step}")
                volume.snapshots.append((f"{volume.url}@n{step}", copy.deepcopy(volume.state)))
            elif dice < 0.69 and volume.snapshots:
                self.roll_back(volume, *self.random.choice(volume.snapshots))
            else:
                others = [it for it in self.volumes if it is not volume and (self.is_wild or volume is it.parent or it is volume.parent)]
                self.merge(volume, self.random.choice(others))

    def end(self):
        for volume in self.volumes:
            self.rig.kill(volume.slot)
            shutil.rmtree(f"{volume.top}.cache", ignore_errors=True)

    def tarn(self, *words):
        self.log.append(" ".join(words))
        self.rig.tarn(*words, check=True)

    def add(self, parent, state, *command):
        volume = Volume(f"s3://b/{self.seed}-{len(self.volumes)}", f"m{len(self.volumes)}", parent, state)
        self.tarn(*command, volume.url)
        volume.top = self.rig.mount(volume.slot, url=volume.url)
        self.volumes.append(volume)
        return volume

    def roll_back(self, volume, url, state):
        self.rig.umount(volume.slot).check_returncode()
        self.tarn("rollback", volume.url, "--to", url.partition("@")[2])
        self.rig.mount(volume.slot, url=volume.url)
        volume.state, self.has_rolled_back = copy.deepcopy(state), True
        self.doubt(self.volumes)
        self.counts["rollbacks"] += 1

    def doubt(self, volumes):
        for volume in volumes:
            for agreement in volume.agreements.values():
                agreement.is_known = False

    def fresh(self):
        return f"v{next(self.events)}", 0o644

    def note(self, volume, path, content):
        event = next(self.events)
        volume.state[path] = Version(content, event, volume.state[path].known | {(event, content)})
        self.log.append(f"{volume.url} {path}={content}")

    def write(self, volume, path, content):
        if not content:
            return (volume.top / path).unlink(missing_ok=True)
        file = volume.top / "new"
        file.write_text(content[0].ljust(512 if path == "db" else 8))
        file.chmod(content[1])
        if self.prefix:
            os.chown(file, 1000, 1000)
        return file.rename(volume.top / path)

    def save(self, volume, path, content):
        self.write(volume, path, content)
        self.note(volume, path, content)

    def edit(self, volume, path):
        other, kind, content = self.random.choice(FILES), self.random.randrange(9), volume.state[path].content
        if kind == 0:
            self.save(volume, path, None)
        elif kind == 1:
            self.save(volume, path, self.random.choice(sorted(volume.state[path].known, key=str))[1])
        elif kind in (2, 3) and content and other != path:
            (volume.top / other).unlink(missing_ok=True)
            (os.rename if kind == 2 else os.link)(volume.top / path, volume.top / other)
            self.note(volume, other, content)
            if kind == 2:
                self.note(volume, path, None)
        elif kind == 4 and content:
            self.save(volume, path, (content[0], content[1] ^ 0o100))
        else:
            self.save(volume, self.random.choice(DATABASE) if kind in (5, 6) else path, self.fresh())

    def merge(self, source, target):
        url, theirs = source.url, source.state
        if source.snapshots and self.random.random() < 0.15:
            url, theirs = self.random.choice(source.snapshots)
            # A snapshot's version stands for the present one if the two are alike.
            theirs = {path: source.state[path] if it.content == source.state[path].content else it for path, it in theirs.items()}
        merge = Merge(source, target, url, theirs, self.random.choice([[], [], ["--ours"], ["--theirs"]]))
        fault = self.random.choice([None] * 4 + ["kill", "kill", "save", "stall"])
        moment, path, sequel = self.random.randrange(4), self.random.choice(FILES), self.random.randrange(4)
        before = target.contents()
        process = subprocess.Popen([*self.prefix, self.rig.binary, "merge", url, target.top, *merge.flags], env=self.rig.env,
                                   stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        if fault and not self.catch(process, target, moment):
            fault = None
        saved = {path: self.fresh()} if fault == "save" else {}
        if fault == "kill":
            process.kill()
        elif fault == "save":
            self.write(target, path, saved[path])
        elif fault == "stall":
            self.rig.pause(target.slot)
            process.send_signal(signal.SIGCONT)
            time.sleep(0.05)
            self.rig.resume(target.slot)
        process.send_signal(signal.SIGCONT)
        printed, said = process.communicate()
        self.log.append(f"merge {url} {target.url} {merge.flags} {fault}: {process.returncode} {printed!r} {said[-400:]!r}")
        self.counts.update(["merges", *[f"{fault}s"] * bool(fault)])
        found = target.read()
        is_refused = fault == "save" and "has just been changed" in said and found == before | saved
        assert process.returncode in (0, 8) or fault == "kill" or is_refused, "it has failed"
        if fault in (None, "stall"):
            self.judge(merge, process.returncode, printed, found)
            return
        self.judge_unfinished(merge, found, saved)
        if found["db"] == PLACEHOLDER or sequel == 0:
            self.finish(merge)
        elif sequel == 1 and (reached := [it for it in FILES if found[it] != before[it]]):
            self.save(target, reached[0], before[reached[0]])
            self.finish(merge)

    def finish(self, merge):
        done = self.rig.tarn("merge", merge.url, merge.target.top, *merge.flags, prefix=self.prefix)
        self.log.append(f"again: {done.returncode} {done.stdout!r} {done.stderr[-400:]!r}")
        self.counts["merges"] += 1
        assert done.returncode in (0, 8), "it has failed"
        found = merge.target.read()
        if done.returncode and found["db"] == PLACEHOLDER:
            merge.flags = ["--ours"]
            return self.finish(merge)
        return self.judge(merge, done.returncode, done.stdout, found)

    def catch(self, process, target, moment):
        """Stops a merge once it has made its plan: at once, a little later, or when it has changed a path. Returns whether it has."""
        def inodes():
            return [(it.name, it.inode()) for name in ("", "d", "d/g") for it in os.scandir(target.top / name) if not it.name.startswith(".")]

        names, first = set(os.listdir(target.top)), inodes()
        while process.poll() is None and (set(os.listdir(target.top)) <= names if moment < 2 else inodes() == first):
            time.sleep(0.0005)
        time.sleep(0.015 * (moment == 1))
        process.send_signal(signal.SIGSTOP)
        return process.returncode is None and os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT).si_code == os.CLD_STOPPED

    def judge(self, merge, status, printed, found):
        ours, child = merge.target.contents(), merge.child()
        if status:
            self.counts["refusals"] += 1
            listed = {line[2:] for line in printed.splitlines() if line[0] == "C"}
            assert listed and not merge.flags, "a conflict that had a winner, or no path"
            assert found == ours, "a refused merge has changed something"
            for path in FILES:
                verdicts = merge.verdicts(path)
                assert not verdicts or (CONFLICT in verdicts if path in listed else verdicts != {CONFLICT}), f"{path} should be one of {verdicts}"
                assert path not in listed or ours[path] != merge.theirs[path].content, f"a conflict at {path}, which is alike"
            return
        assert found["db"] != PLACEHOLDER, "the database has not been put in place"
        self.check_database(merge, found)
        for path in PATHS:
            mine, theirs, is_taken = merge.target.state[path], merge.theirs[path], found[path] != ours[path]
            if is_taken:
                self.take(merge, path, found[path])
            elif verdicts := merge.verdicts(path):
                assert KEEP in merge.outcomes(verdicts), f"{path} was kept, and should be one of {verdicts}"
            elif path in FILES and not merge.flags and merge.is_of_present() and theirs.content != mine.content:
                is_own_work = theirs.content != merge.source.start[path].content
                assert not is_own_work or theirs.content in {it for _, it in mine.known}, f"work was not brought at {path}"
            self.counts["exact paths" if merge.verdicts(path) else "other paths"] += 1
            if child and merge.is_of_present() or merge.flags or theirs.content == mine.content:
                merge.target.state[path].known |= theirs.known
            if child and merge.is_of_present():
                child.agreements[path] = Agreement({theirs.content}, is_known=not self.has_rolled_back)
        self.doubt(self.volumes if not child else [] if merge.is_of_present() else [child])

    def judge_unfinished(self, merge, found, saved):
        """Judges a merge that was killed, or that has met the `saved` files. It may have done any part of its work."""
        target, child = merge.target, merge.child()
        assert all(found[path] == content for path, content in saved.items()), "a save has been lost"
        self.check_database(merge, found)
        self.counts["torn databases"] += found["db"] == PLACEHOLDER
        for path in PATHS:
            mine, theirs, verdicts = target.state[path], merge.theirs[path], merge.verdicts(path)
            is_taken = found[path] != mine.content and path not in saved
            if is_taken:
                self.take(merge, path, found[path])
                self.counts["paths of unfinished merges"] += 1
            elif merge.flags or theirs.content == mine.content or path in saved:
                mine.known |= theirs.known
            if child and (agreement := child.agreements[path]).bases != {theirs.content}:
                agreement.unfinished.append((target, theirs.content, None if is_taken else mine.event))
                if is_taken:
                    agreement.bases = {theirs.content}
                elif path in saved or not verdicts or KEEP in merge.outcomes(verdicts):
                    agreement.bases.add(theirs.content)
            if path in saved:
                self.note(target, path, saved[path])
        self.doubt(self.volumes if not child else [] if merge.is_of_present() else [child])

    def check_database(self, merge, found):
        sides = [[state[it].content for it in DATABASE] for state in (merge.target.state, merge.theirs)]
        # A log whose database has gone is only a file.
        if found["db"] not in (None, PLACEHOLDER):
            assert [found[it] for it in DATABASE] in sides, "a database lies beside the other side's log"

    def take(self, merge, path, content):
        mine, theirs = merge.target.state[path], merge.theirs[path]
        assert content == theirs.content or (path, content) == ("db", PLACEHOLDER), f"{path} has what neither side had"
        if verdicts := merge.verdicts(path):
            assert TAKE in merge.outcomes(verdicts), f"{path} was taken, and should be one of {verdicts}"
        elif path in FILES and not merge.flags:
            assert (theirs.event, content) not in mine.known or mine.event in {it for it, _ in theirs.known}, f"work was undone at {path}"
            assert mine.content in {it for _, it in theirs.known}, f"work was lost at {path}"
        event = next(self.events) if merge.flags else theirs.event
        merge.target.state[path] = Version(content, event, mine.known | theirs.known | {(event, content)})


def play(rig, seed, counts):
    family = Family(rig, seed, counts)
    try:
        family.play()
        counts["families that agree"] += 1
    except AssertionError as error:
        rig.expect(False, f"seed {seed}: {error}")
        print(f"seed {seed}: {error}", *family.log, sep="\n    ", flush=True)
    family.end()
