"""With read-only keys, a mount of a fork's snapshot reads a saved file though the store throttles the fork's prefix for three seconds,
once the fork has been detached and its former parent has dropped that file (promises 64 and 215).

CONTROL=1 leaves the file in the parent.
"""
import os
import time

from late_puts import BRIEF_SIGNATURES


def run(rig):
    source, fork, saved, throttled_until = rig.home / "source", "s3://b/fork", os.urandom(100_000), 0
    source.mkdir()
    (source / "file").write_bytes(saved)
    rig.start("--from", source, latency="2", store_flags=BRIEF_SIGNATURES)
    rig.tarn("fork", rig.url, fork, check=True)
    rig.tarn("snapshot", fork, "monday", check=True)

    def throttle(_method, path, _headers, forward):
        if path.startswith("/b/fork/") and time.monotonic() < throttled_until:
            return 503, [], b"<Error><Code>SlowDown</Code></Error>"
        return forward()

    reader = rig.mount("reader", "--read-only", url=f"{fork}@monday", env={"AWS_ACCESS_KEY_ID": "reader"} | rig.proxy(throttle))
    rig.tarn("detach", fork, check=True)
    if not os.environ.get("CONTROL"):
        (rig.mount("parent") / "file").unlink()
        rig.umount("parent").check_returncode()
        rig.tarn("history", rig.url, "--purge", "--yes", check=True)
    began = time.monotonic()
    throttled_until = began + 3
    try:
        rig.expect((reader / "file").read_bytes() == saved, "the snapshot shows other bytes")
    except OSError as error:
        rig.expect(False, f"a read gave {error.strerror} after {time.monotonic() - began:.1f} s")
