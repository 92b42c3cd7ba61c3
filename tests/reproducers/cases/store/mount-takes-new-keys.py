"""`tarn credentials` gives a running mount new keys, for its fast log and its ancestors too, and its heirs keep them. Keys that will not do change nothing."""
import os
import subprocess
from pathlib import Path

from rig import sh

DENIED = 403, [], b"<Error><Code>InvalidAccessKeyId</Code></Error>"


def run(rig):
    rig.start(latency="0-2")
    rig.env["TARN_LOG_ENDPOINT_URL"], url = rig.store("log", "--latency-ms", "0-1"), "s3://b/fork"
    (rig.mount("parent") / "inherited").write_bytes(inherited := os.urandom(300_000))
    rig.umount("parent")
    rig.tarn("fork", rig.url, url, "--log", "s3://log/fork", check=True)
    revoked, used = set(), set()

    def guard(store):
        """The store takes any session token, so this stands for its policy."""
        def hook(method, path, headers, forward):
            token = headers.get("x-amz-security-token")
            used.add(token)
            is_denied = token in revoked or token == f"not-{store}" or token == "not-parent" and path.startswith("/b/v/")
            return DENIED if is_denied else forward()
        return hook

    for store, variable in ("main", "AWS_ENDPOINT_URL"), ("log", "TARN_LOG_ENDPOINT_URL"):
        rig.env[variable] = rig.proxy(guard(store), endpoint=rig.env[variable])["AWS_ENDPOINT_URL"]
    socket = rig.home / "agent"
    subprocess.Popen([rig.binary, "agent", "--socket", socket], stderr=subprocess.DEVNULL, env=rig.env)
    sh("sh", "-c", f"until test -S {socket}; do sleep 0.02; done")
    a = rig.mount("a", url=url, env={"AWS_SESSION_TOKEN": "first", "TARN_AGENT": str(socket)})

    def give(**variables):
        # No other setting of the command counts.
        return rig.tarn("credentials", a, env={"AWS_ENDPOINT_URL": "http://127.0.0.1:1"} | variables)

    bad = [{"AWS_SESSION_TOKEN": f"not-{it}"} for it in ("main", "log", "parent")]
    for variables in [*bad, {"AWS_ACCESS_KEY_ID": "reader"}, {"AWS_ACCESS_KEY_ID": ""}, {"AWS_SECRET_ACCESS_KEY": ""}, {"AWS_SESSION_TOKEN": "x\n"}]:
        rig.expect(give(**variables).returncode, f"{variables} were taken")
    used.clear()
    (a / "first").write_text("saved")
    rig.expect("first" in used, f"the mount now uses {used}")

    pid = Path(f"{a}.pid")
    steps = [("second", {}, lambda: None), ("third", {"TARN_AGENT": str(socket)}, lambda: os.kill(int(pid.read_text()), 9)),
             ("fourth", {}, lambda: rig.tarn("upgrade", a, check=True))]
    old = "first"
    for token, way, replace in steps:
        said = [give(AWS_SESSION_TOKEN=token, **way).stderr for _ in range(2)]
        rig.expect("now uses" in said[0] and "already" in said[1], f"{token}: {said}")
        revoked.add(old)
        replace()
        (a / token).write_text("saved")
        rig.expect((a / "inherited").read_bytes() == inherited, f"with {token}, the inherited file is wrong")
        old = token
    rig.tarn("umount", a, check=True)
    rig.expect("fourth" not in rig.log("a"), "a token is in the log")
    rig.tarn("fsck", url, "--data", check=True)
