"""The only writer saves again after an outage of the fast log that outlasts its write lease, though a mount with read-only keys is waiting for its last change."""
import subprocess
import time

import fast_logs


def run(rig):
    log = fast_logs.start(rig, latency="5")
    writer, reader = rig.mount("writer"), rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    (writer / "before").write_text("saved")
    rig.control(log, down=True)
    (writer / "during").mkdir()
    waiting = subprocess.Popen(["stat", reader / "during"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while "the steward stands aside" not in rig.log("writer"):
        time.sleep(0.1)
    time.sleep(35)
    rig.control(log, down=False)
    waiting.wait()
    # A call that comes just after another's timeout may fail early.
    time.sleep(5)
    try:
        (writer / "after").write_text("saved")
        rig.expect((reader / "during").is_dir() and (reader / "after").read_text() == "saved", "the read-only mount lacks a change")
    except OSError as error:
        rig.expect(False, f"a call failed although the log was back: {error}")
