"""A close succeeds on a healthy mount, and keeps both sides, even if the steward has unmounted while its writes were uncommitted.

A job writes to the end of a log without O_APPEND, and another mount appends a line that nobody reads. The line lands behind the job's bytes, as it
does with one steward throughout, which is the control.
"""
import os
import signal
import time

MINE, THEIRS = b"the job's whole output\n", b"a note\n"


def run(rig):
    rig.start(latency="5")
    rig.mount("steward")
    a, b = rig.mount("a"), rig.mount("b")

    def keeps_both(name, meanwhile):
        (a / name).write_bytes(b"")
        job = os.open(a / name, os.O_WRONLY)
        os.write(job, MINE)
        note = os.open(b / name, os.O_WRONLY | os.O_APPEND)
        os.write(note, THEIRS), os.fsync(note), os.close(note)
        meanwhile()
        try:
            os.close(job)
        except OSError as error:
            return error
        return (b / name).read_bytes() == MINE + THEIRS

    def hand_over():
        # A child that inherited the job's descriptor would commit it, so the daemon is signalled instead.
        os.kill(rig.pids["steward"], signal.SIGTERM)
        while rig.alive("steward"):
            time.sleep(0.1)
        time.sleep(1)

    assert keeps_both("control", lambda: None) is True, "the control failed"
    outcome = keeps_both("log", hand_over)
    rig.expect(outcome is True, f"after a handover, the close gave {outcome or 'a log that lacks one side'}")
