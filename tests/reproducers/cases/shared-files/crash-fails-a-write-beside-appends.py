"""A close succeeds on a healthy mount though the steward was killed while its writes were uncommitted, and another mount had appended behind them."""
import os


def run(rig):
    rig.start(latency="5")
    rig.mount("steward")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "log").write_bytes(b"")
    job = os.open(a / "log", os.O_WRONLY)
    os.write(job, b"the job's whole output\n")
    with open(b / "log", "ab") as log:
        log.write(b"a note\n")
    rig.kill("steward")
    try:
        os.close(job)
    except OSError as error:
        rig.expect(False, f"after the steward's crash, the close gave {error}")
