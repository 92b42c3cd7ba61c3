"""`tarn rekey` leaves each snapshot's time as it was."""
import json
import os
import time
from datetime import datetime


def run(rig):
    def taken_at():
        return datetime.fromisoformat(json.loads(rig.tarn("snapshot", rig.url, "--list", "--json", check=True).stdout)["taken_at"])

    rig.start(latency="2")
    rig.tarn("snapshot", rig.url, "nightly", check=True)
    before = taken_at()
    time.sleep(5)
    if not os.environ.get("CONTROL"):
        rig.tarn("rekey", rig.url, env={"AWS_SSE_KMS_KEY_ID": "next"}, check=True)
    after = taken_at()
    rig.expect(abs((after - before).total_seconds()) < 3, f"a snapshot of {before:%T} is now said to be of {after:%T}")
