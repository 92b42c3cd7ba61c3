"""Finds the suspensions that the rig did not cause. One may mean that a daemon was starved, which a case with no fault does not allow for."""
import re
from datetime import datetime

SUSPENSION = re.compile(r"^(\S+Z) .*this mount has been suspended", re.MULTILINE)


def uncaused(rig):
    """The mounts whose logs tell of a suspension before the rig's first fault, each with its time."""
    return [f"{log.stem} at {time}" for log in sorted(rig.home.glob("*.log")) if log.is_file()
            for time in SUSPENSION.findall(log.read_text(errors="replace"))[:1]
            if datetime.fromisoformat(time).timestamp() < rig.first_fault]
