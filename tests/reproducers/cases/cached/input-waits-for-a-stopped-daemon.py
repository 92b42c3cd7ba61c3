"""Nothing enters a run on a cached mount while its daemon is stopped, since the kernel may then have stale answers.

All enters on a plain mount, and on a cached one whose daemon is only cut off. A run can always be told to end.
"""
import subprocess

import cached
import questions


def run(rig):
    rig.start(latency="5")
    rig.is_cached = False
    plain, here = rig.mount("a"), cached.mount(rig, "b")
    on_plain, on_stopped, on_cut = (questions.Run(rig, *it, looks=False) for it in ((plain, 3000), (here, 3010), (here, 3020)))

    def expect_all(run, case):
        run.answers(20)
        rig.expect(not run.unanswered, f"{case}, the run did not hear of {sorted(run.unanswered)}")

    rig.pause("a")
    on_plain.ask()
    # That closes the keeper's sockets, which always waits for a barrier.
    on_plain.unanswered.remove("a TCP reset")
    expect_all(on_plain, "on a plain mount")
    rig.resume("a")

    fifo = rig.home / "ended"
    subprocess.run(["mkfifo", fifo], check=True)
    ending = subprocess.Popen([rig.binary, "run", here, "--", "sh", "-c", f"trap 'echo > {fifo}; exit' TERM; echo; while :; do sleep 0.1; done"],
                              stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    ending.stdout.readline()
    rig.pause("b")
    while not rig.is_stopped("b"):
        pass
    on_stopped.ask()
    heard = on_stopped.answers(1)
    rig.expect(not heard, f"while its daemon was stopped, the run heard of {sorted(heard)}")
    ending.terminate()
    fifo.read_text()
    rig.resume("b")
    expect_all(on_stopped, "once its daemon ran again")
    assert on_stopped.process.wait(60) == 0

    rig.cut("b")
    (plain / "made-without-b").mkdir()
    on_cut.ask()
    expect_all(on_cut, "in an outage")
