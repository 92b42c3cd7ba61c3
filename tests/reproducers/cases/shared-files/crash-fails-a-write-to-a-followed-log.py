"""A close succeeds after the steward's crash, even if another mount has appended behind its write and some mount has been reading the file."""
import os


def run(rig):
    rig.start(latency="5")
    steward, a, b = rig.mount("steward"), rig.mount("a"), rig.mount("b")
    (a / "log").write_bytes(b"")
    job = os.open(a / "log", os.O_WRONLY)
    os.write(job, b"the job's whole output\n")
    (steward / "log").read_bytes()
    with open(b / "log", "ab") as log:
        log.write(b"a note\n")
    rig.kill("steward")
    try:
        os.close(job)
    except OSError as error:
        rig.expect(False, f"after the steward's crash, the close gave {error}")
