"""What /proc says of a process or a thread, which may end at any moment."""
import os
import time
from pathlib import Path


def proc(pid, name):
    """The text of /proc/PID/NAME, or "" once the process has gone."""
    try:
        return Path(f"/proc/{pid}/{name}").read_text(errors="replace")
    except (FileNotFoundError, ProcessLookupError):
        return ""


def threads(pid):
    try:
        return [int(thread) for thread in os.listdir(f"/proc/{pid}/task")]
    except (FileNotFoundError, ProcessLookupError):
        return []


def every_pid():
    return [int(name) for name in os.listdir("/proc") if name.isdigit()]


def descriptors(thread):
    """Its links under /proc, any of which may have gone by now."""
    try:
        return list(Path(f"/proc/{thread}/fd").iterdir())
    except (FileNotFoundError, ProcessLookupError):
        return []


def state(thread):
    """As `ps` shows it, or "Z" once it has gone."""
    return proc(thread, "stat").rpartition(")")[2][1:2] or "Z"


def is_in(thread, *functions):
    """Whether its kernel stack has all of them."""
    stack = proc(thread, "stack")
    return all(function in stack for function in functions)


def await_stack(thread, *functions):
    """Returns once it waits in all of them. That is `request_wait_answer` for a daemon's answer."""
    while not is_in(thread, *functions):
        assert state(thread) != "Z", f"the call ended without waiting in {functions}"
        time.sleep(0.01)


def await_any_stack(pid, *functions):
    """The same, for any thread of a process."""
    while not any(is_in(thread, *functions) for thread in threads(pid)):
        assert any(state(thread) != "Z" for thread in threads(pid)), f"the program ended without waiting in {functions}"
        time.sleep(0.01)
