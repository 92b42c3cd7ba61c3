"""`tarn destroy` of a volume with a fast log loses the right to write at each of its steps in turn. A repeat at the wrong endpoint for the log
succeeds only if no file's bytes are left there, and one at the right endpoint always finishes. A log that has been lost in between can be given up.
"""
import itertools
import os
import shutil

SECRET = os.urandom(4096)
TIMEOUT = 240


def run(rig):
    main = rig.env["AWS_ENDPOINT_URL"] = rig.store("store", "--latency-ms", "2")
    log = rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log", "--latency-ms", "1")

    def left(name):
        return [path for path in (rig.home / "log" / f"{name}.d").rglob("*") if path.is_file()]

    def is_interrupted(name, steps):
        rig.url = f"s3://b/{name}"
        rig.tarn("create", rig.url, "--log", f"s3://{name}/log", check=True)
        (rig.mount(name) / "secret").write_bytes(SECRET)
        rig.kill(name)
        assert left(name)
        # A crashed volume may be destroyed once its head is a minute old.
        for path in (rig.home / "store").rglob("*"):
            os.utime(path, (0, path.stat().st_mtime - 120))
        writes = itertools.count()

        def hook(method, path, headers, forward):
            return forward() if method in ("GET", "HEAD") or next(writes) < steps else (403, [], b"<Error><Code>AccessDenied</Code></Error>")

        env = rig.proxy(hook) | {"TARN_LOG_ENDPOINT_URL": rig.proxy(hook, log)["AWS_ENDPOINT_URL"]}
        return rig.tarn("destroy", rig.url, "--yes", env=env).returncode != 0

    for steps in itertools.count(1):
        if not is_interrupted(f"right-{steps}", steps):
            break
        done = rig.tarn("destroy", rig.url, "--yes")
        rig.expect(done.returncode == 0 and not left(f"right-{steps}"), f"after {steps} steps, a repeat does not finish: {done.stderr}")
        is_interrupted(f"wrong-{steps}", steps)
        if rig.tarn("destroy", rig.url, "--yes", env={"TARN_LOG_ENDPOINT_URL": main}).returncode:
            rig.tarn("destroy", rig.url, "--yes", check=True)
        rig.expect(not any(SECRET in path.read_bytes() for path in left(f"wrong-{steps}")), f"after {steps} steps, a file's bytes stay in the log")

    assert is_interrupted("lost", 1)
    shutil.rmtree(rig.home / "log" / "lost.d")
    if rig.tarn("destroy", rig.url, "--yes").returncode:
        rig.tarn("move-log", rig.url, "--remove", "--accept-loss")
        rig.expect(rig.tarn("destroy", rig.url, "--yes").returncode == 0, "a volume whose log is lost cannot be destroyed")
    rig.expect(rig.tarn("create", rig.url).returncode == 0, "its name is not free")
