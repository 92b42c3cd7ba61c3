"""Saves go on while Azure's source of tokens is down for a minute, if the mount's token has minutes left.

CONTROL=1 has the same outage an hour before the token expires.
"""
import os
import time

from azurite import start_with_tokens

TIMEOUT = 300
OUTAGE = 60


def run(rig):
    life, down_until = 3600 if os.environ.get("CONTROL") else 305, 0
    start_with_tokens(rig, lambda: (410 if time.monotonic() < down_until else 200, life, life))
    here = rig.mount("here")
    (here / "before").write_text("saved")
    rig.note_fault()
    down_until = time.monotonic() + OUTAGE
    while time.monotonic() < down_until:
        began = time.monotonic()
        try:
            (here / "during").write_text("saved")
        except OSError as error:
            rig.expect(False, f"a save during the outage failed after {time.monotonic() - began:.0f} s: {error.strerror}")
            time.sleep(max(0, down_until - time.monotonic()))
        time.sleep(0.2)
    deadline = time.monotonic() + 20
    while True:
        try:
            return (here / "after").write_text("saved")
        except OSError as error:
            if time.monotonic() > deadline:
                return rig.expect(False, f"saves still fail 20 s after the source came back: {error.strerror}")
        time.sleep(0.5)
