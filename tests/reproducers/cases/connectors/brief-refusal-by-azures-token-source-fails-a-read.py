"""A read succeeds while Azure's source of tokens answers 400, if the mount's token has minutes left.

CONTROL=1 has the same fault an hour before the token expires.
"""
import os
import time

from azurite import start_with_tokens


def run(rig):
    life, down_until = 3600 if os.environ.get("CONTROL") else 290, 0
    start_with_tokens(rig, lambda: (400 if time.monotonic() < down_until else 200, life, life))
    content = os.urandom(3 << 20)
    (rig.mount("writer") / "file").write_bytes(content)
    rig.umount("writer")
    with open(rig.mount("reader") / "file", "rb") as file:
        rig.note_fault()
        down_until = time.monotonic() + 3
        time.sleep(0.2)  # The library asks at most every 100 ms.
        try:
            assert file.read() == content
        except OSError as error:
            rig.expect(False, f"the read failed: {error.strerror}")
