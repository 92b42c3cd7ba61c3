"""In dash, `kill A B C` must kill all three in a run too. A's SIGCHLD interrupts the next `kill` on its way to the run's supervisor, and dash does not retry."""
SCRIPT = """
for round in $(seq 500); do
    children=
    for child in 1 2 3 4 5 6 7 8; do sleep 5 & children="$children $!"; done
    kill -KILL $children || exit 1
    wait
done
"""


def run(rig):
    rig.start()
    done = rig.tarn("run", rig.mount("a"), "--", "dash", "-c", SCRIPT)
    rig.expect(done.returncode == 0, done.stderr.strip().rpartition("\n")[2])
