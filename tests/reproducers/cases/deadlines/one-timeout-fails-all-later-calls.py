"""In an outage of 50 s, a program loses the call that has waited for 40 s. Its next call has a deadline of its own, and so succeeds.

That goes for a loop in one process, for two such loops on one mount, and for a script that starts a process for each file.
"""
import subprocess
import time

TIMEOUT = 200
OUTAGE, FILES = 50, 30
IN_ONE_PROCESS = 'for n in $(seq $2); do true > "$1/$n" || echo; done'
IN_A_PROCESS_EACH = 'for n in $(seq $2); do mkdir "$1/$n" || echo; done'


def run(rig):
    rig.start(latency="5")
    a, b, c = map(rig.mount, "abc")
    scripts = {a / "alone": IN_ONE_PROCESS, b / "first": IN_ONE_PROCESS, b / "second": IN_ONE_PROCESS, c / "script": IN_A_PROCESS_EACH}
    for directory in scripts:
        directory.mkdir()
    time.sleep(2)
    rig.control(down=True)
    time.sleep(4)
    loops = {directory: subprocess.Popen(["bash", "-c", script, "-", directory, str(FILES)], stdout=subprocess.PIPE) for directory, script in scripts.items()}
    time.sleep(OUTAGE - 4)
    rig.control(down=False)
    for directory, loop in loops.items():
        failures = len(loop.communicate()[0])
        rig.expect(failures <= 1, f"{directory.name}: {failures} of {FILES} files could not be made")
