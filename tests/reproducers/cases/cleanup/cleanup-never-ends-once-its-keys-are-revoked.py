"""The store begins to refuse `tarn gc` or a purge just after it has joined the volume, as when its keys expire. The command exits with 5, or with 7 if the store stops answering."""
import contextlib
import itertools
import subprocess
import threading
import time

from late_puts import BRIEF_SIGNATURES

TIMEOUT = 240
PATIENCE = 150
REPLIES = {5: (403, [], b"<Error><Code>AccessDenied</Code></Error>"), 7: None}


def run(rig):
    def start(status, command, *flags):
        writes, revoked = itertools.count(), threading.Event()

        def hook(method, _path, _headers, forward):
            if method == "PUT" and next(writes):
                revoked.set()
            return REPLIES[status] if revoked.is_set() else forward()

        rig.tarn("create", url := f"s3://b/{command}-{status}", check=True)
        return status, subprocess.Popen([rig.binary, command, url, *flags], env=rig.env | rig.proxy(hook))

    rig.start(latency="2", store_flags=BRIEF_SIGNATURES)
    end = time.monotonic() + PATIENCE
    for status, process in [start(status, *words) for status in REPLIES for words in (["gc"], ["history", "--purge", "--yes"])]:
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(max(0, end - time.monotonic()))
        rig.expect(process.returncode is not None, f"tarn {process.args[1]} is still running after {PATIENCE} s")
        rig.expect(process.returncode in (None, status), f"tarn {process.args[1]} exited with {process.returncode}, and not {status}")
