"""A time with a zone in brackets is not taken for one in the machine's zone."""
import os
import time
from datetime import UTC, datetime, timedelta


def run(rig):
    rig.start()

    def save(text):
        (rig.mount("a") / "file").write_text(text)
        rig.umount("a")

    save("wanted")
    time.sleep(1)
    moment = datetime.now(UTC).replace(tzinfo=None)
    time.sleep(1)
    save("later")
    time.sleep(max(0, (moment + timedelta(seconds=11) - datetime.now(UTC).replace(tzinfo=None)).total_seconds()))
    # The machine's zone is ten seconds behind UTC, so that the case need not last for hours.
    text = moment.isoformat(timespec="milliseconds") + ("+00:00" if os.environ.get("CONTROL") else "[UTC]")
    done = rig.tarn("rollback", rig.url, "--to", text, env={"TZ": "XXX+00:00:10"})
    found = (rig.mount("a") / "file").read_text()
    rig.expect(done.returncode != 0 or found == "wanted", f"a rollback to {text} gave a file that was written after that: {done.stderr.strip() or done.stdout.strip()}".splitlines()[0])
