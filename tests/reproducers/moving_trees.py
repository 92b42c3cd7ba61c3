"""Another mount moves and exchanges directories in a watched tree, by a seed, across an upgrade and a pause. Programs here sit in them, below them in a bind mount,
and enter them by their new names.
"""
import contextlib
import os
import random
import signal
import time
import traceback

from rig import sh
from watching import Watches, exchange, sync

PARENTS, NAMES, STEPS = "pqr", "xyz", 90
ALL_BUT_READS = 0xFFE


@contextlib.contextmanager
def excusing(numbers):
    try:
        yield
    except OSError as error:
        if error.errno not in numbers:
            traceback.print_exc()
            raise


def sit(place, stop, excused):
    """Returns the exit status of a program that works below a directory until `stop` exists."""
    os.chdir(place / "below")
    while not stop.exists():
        with excusing(excused):
            os.close(os.open("..", os.O_RDONLY))
        with excusing(excused), contextlib.suppress(FileNotFoundError):
            *_, parent, name, _ = os.getcwd().split("/")
            if parent not in PARENTS or name not in NAMES:
                return 255
        time.sleep(0.001)
    os.close(os.open("..", os.O_RDONLY))
    return 0


def move_watched_directories(rig, excused):
    """The error numbers `excused` may come while the moves last."""
    rig.start(latency="2")
    a, b, view, stop = rig.mount("a"), rig.mount("b"), rig.home / "view", rig.home / "stop"
    chance, watches, heard = random.Random(int(os.environ.get("SEED", "1"))), Watches(), set()
    places = [f"{parent}/{name}" for parent, name in zip(PARENTS, NAMES, strict=True)]
    for place in places:
        (a / "site" / place / "below").mkdir(parents=True)
    sync(a)
    view.mkdir()
    sh("mount", "--bind", b / "site", view)
    for place in *PARENTS, *places:
        assert watches.add(view / place, ALL_BUT_READS) > 0
    held, sitters = [os.open(view / place, os.O_PATH) for place in places], []
    time.sleep(2)
    for place in places:
        if not (sitter := os.fork()):
            try:
                os._exit(sit(view / place, stop, excused))
            except OSError as error:
                os._exit(error.errno)
        sitters.append(sitter)
    time.sleep(0.5)
    for step in range(STEPS):
        one, target = chance.randrange(len(places)), f"{chance.choice(PARENTS)}/{chance.choice(NAMES)}"
        if target in places:
            assert exchange(a / "site" / places[one], a / "site" / target)
            places[places.index(target)] = places[one]
        else:
            (a / "site" / places[one]).rename(a / "site" / target)
        places[one] = target
        chance.choice([os.stat, os.listdir, str])(view / target)
        if chance.random() < 0.3:
            sync(a)
        if step == STEPS // 3:
            rig.tarn("upgrade", b, check=True)
            rig.pids["b"] = int((rig.home / "b.pid").read_text())
            # The sitters' own opens would fill the kernel's queue in that time, as on a disk.
            heard |= {name for _, _, name in watches.events(2)}
        if step == 2 * STEPS // 3:
            os.kill(rig.pids["b"], signal.SIGSTOP)
            time.sleep(0.5)
            os.kill(rig.pids["b"], signal.SIGCONT)
        heard |= {name for _, _, name in watches.events(chance.choice([0, 0.02, 0.1]))}
    sync(a)
    stop.touch()
    statuses = [os.waitstatus_to_exitcode(os.waitpid(sitter, 0)[1]) for sitter in sitters]
    heard |= {name for _, _, name in watches.events(3)}
    rig.expect(not any(statuses), f"the programs ended with {statuses}, where 255 is for a false path")
    rig.expect(heard <= {"", "below", *NAMES}, f"watches heard names of {sorted({len(name) for name in heard})} bytes")
    for directory, place in zip(held, places, strict=True):
        rig.expect(os.path.samestat(os.stat("..", dir_fd=directory), os.stat((view / place).parent)), f"{place} has a false parent")
