"""`tarn destroy` deletes its volume or fails, even if one reply with the head is damaged on its way.

Kind: wrong-answer
"""
import os
from typing import Any

from rig import Rig


def run(rig: Rig) -> None:
    rig.start(latency="0-1")
    plan = {"left": 0}

    def hook(method: str, path: str, _: object, forward: Any) -> Any:
        status, headers, body = forward()
        if method == "GET" and status == 200 and path.endswith("/head"):
            plan["left"] -= 1
            if plan["left"] == 0 and not os.environ.get("CONTROL"):
                body = body[:-9] + bytes([body[-9] ^ 1]) + body[-8:]
        return status, headers, body

    damaging = rig.proxy(hook)
    for number in range(1, 9):
        url = f"s3://b/w{number}"
        rig.tarn("create", url, check=True)
        (rig.mount("a", url=url) / "file").write_bytes(os.urandom(1 << 20))
        rig.tarn("umount", rig.home / "a", check=True)
        plan["left"] = number
        done = rig.tarn("destroy", url, "--yes", env=damaging)
        left = sum(path.stat().st_size for path in (rig.home / "store").glob(f"*/w{number}.d/**/*.o"))
        rig.expect(done.returncode or left < 1 << 20, f"with reply {number} damaged it said {done.stderr.strip()!r}, and left {left} bytes")
