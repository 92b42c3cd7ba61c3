"""`tarn rollback --to '2027-01-08T14:05:00[Europe/Paris]'` ignores the zone without a word, and rolls back to that time of day in the machine's zone.

Kind: wrong-answer
Needs: plain use (a time that names its zone in brackets, as in RFC 9557, and has no offset)
Promise: 334, "A time means the latest point at or before it", and 172, "A rollback gives its target exactly".
Cause: `timestamp` in crates/tarn/src/when.rs looks for `Z`, `+` or `-` to tell that a zone was given, and otherwise parses a
civil `DateTime` or `Time`. Those parsers accept a bracketed zone and drop it. Read, and confirmed by the times in the messages.
Fix: use the named zone, or refuse a `[`. `14:05[UTC]` has the same fault, and so has every command that takes a time.
Seen: 3 of 3 runs; the control, which gives an offset instead, held in 1 of 1.
"""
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
