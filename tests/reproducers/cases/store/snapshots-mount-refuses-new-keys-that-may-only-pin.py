"""A snapshot's mount takes new keys that may only read, and write pins.

Kind: broken-promise
"""
import os

DENIED = 403, [], b"<Error><Code>AccessDenied</Code></Error>"


def run(rig):
    rig.start(latency="0-2")
    (rig.mount("parent") / "file").write_text("saved")
    rig.umount("parent")
    rig.tarn("snapshot", rig.url, "s", check=True)
    pins = []

    def policy(method, path, headers, forward):
        """The store takes any session token, so this stands for its policy."""
        if method in ("GET", "HEAD") or headers.get("x-amz-security-token") == "wide":
            return forward()
        if "/snapshot/" in path and "/pin/" in path or method == "POST" and b"/pin/" in forward.body:
            pins.append(path)
            return forward()
        return DENIED

    a = rig.mount("a", url=f"{rig.url}@s", env=rig.proxy(policy, shows_probes=True) | {"AWS_SESSION_TOKEN": "old"})
    assert pins and (a / "file").read_text() == "saved"
    done = rig.tarn("credentials", a, env={"AWS_SESSION_TOKEN": "wide" if os.environ.get("CONTROL") else "new"})
    rig.expect(done.returncode == 0, f"keys with the same rights were refused: {done.stderr.partition(chr(10))[0]}")
