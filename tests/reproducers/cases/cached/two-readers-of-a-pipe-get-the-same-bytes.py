"""On a cached mount a run gets a copy of what is in an inherited pipe. If a program outside takes those bytes too, the run must not succeed.

A run that does not read is not disturbed. A pipe whose two ends the run has, as for `make -j`, gives each byte to one reader.
"""
import os
import subprocess

import cached

# It waits until the pipe has bytes, and then for a line of its own input.
READER = """
import os, select, sys
pipe, count = map(int, sys.argv[1:])
select.select([pipe], [], []), print(flush=True), input()
print(os.read(pipe, count).decode())
"""


def share(rig, count, refill, has_both_ends=False):
    """Gives the run's status, what it has read, and what is left."""
    pipe, inlet = os.pipe()
    os.write(inlet, b"first")
    job = subprocess.Popen([rig.binary, "run", rig.home / "a", "--", "python3", "-c", READER, str(pipe), str(count)], text=True,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, pass_fds=[pipe, inlet][:1 + has_both_ends])
    job.stdout.readline()
    assert os.read(pipe, 5) == b"first"
    os.write(inlet, refill), os.close(inlet)
    output, error = job.communicate("\n", 60)
    if job.returncode:
        rig.expect(f"--pass-fd {pipe}" in error, f"the run said {error!r}")
        return job.returncode
    return output.strip(), os.read(pipe, 99).decode()


def run(rig):
    rig.start(latency="5")
    cached.mount(rig, "a")
    for scene, found, expected in [
        ("the same bytes", share(rig, 5, b""), 125),
        ("the same bytes, with others behind them", share(rig, 5, b"later"), 125),
        ("a run that does not read", share(rig, 0, b"later"), ("", "later")),
        ("both ends", share(rig, 5, b"later", has_both_ends=True), ("later", "")),
    ]:
        rig.expect(found == expected, f"{scene}: {found}, and not {expected}")
