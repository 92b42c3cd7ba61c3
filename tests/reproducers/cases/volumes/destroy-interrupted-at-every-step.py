"""`tarn destroy` of a volume with a fast log loses the right to write at each of its steps in turn. A repeat at the wrong endpoint for the log
succeeds only if nothing is left there. One at another address of the right store finishes if anything is left, and one at the same address always does.
A log that has been lost in between can be given up.
"""
import itertools
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

SECRET = os.urandom(4096)
BATCH = 8
TIMEOUT = 240


def run(rig):
    main = rig.env["AWS_ENDPOINT_URL"] = rig.store("store", "--latency-ms", "2")
    log = rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log", "--latency-ms", "1")

    first_runs = {}

    def left(name):
        return [path for path in (rig.home / "log" / f"{name}.d").rglob("*") if path.is_file()]

    def crash(name):
        url = f"s3://b/{name}"
        rig.tarn("create", url, "--log", f"s3://{name}/log", check=True)
        (rig.mount(name, url=url) / "secret").write_bytes(SECRET)
        rig.kill(name)
        assert left(name)
        # A crashed volume may be destroyed once its head is a minute old.
        for path in (rig.home / "store").rglob("*"):
            os.utime(path, (0, path.stat().st_mtime - 120))

    def destroy(name, **options):
        return rig.tarn("destroy", f"s3://b/{name}", "--yes", **options)

    def repeat(name, **options):
        return destroy(name, env={} if left(name) else first_runs[name], **options)

    def is_interrupted(name, steps):
        writes = itertools.count()

        def hook(method, path, headers, forward):
            # The probe for whether the store takes writes changes nothing, so it is no step.
            is_allowed = method in ("GET", "HEAD") or path.endswith("/probe/permission") or next(writes) < steps or name in first_runs
            return forward() if is_allowed else (403, [], b"<Error><Code>AccessDenied</Code></Error>")

        env = rig.proxy(hook) | {"TARN_LOG_ENDPOINT_URL": rig.proxy(hook, log)["AWS_ENDPOINT_URL"]}
        has_failed = destroy(name, env=env).returncode != 0
        first_runs[name] = env
        return has_failed

    def rounds():
        """Each first run watches its head for a lease, so several run side by side."""
        for first in itertools.count(1, BATCH):
            batch = range(first, first + BATCH)
            volumes = {f"{endpoint}-{steps}": steps for steps in batch for endpoint in ("right", "wrong")}
            for name in volumes:
                crash(name)
            with ThreadPoolExecutor(len(volumes)) as pool:
                outcomes = dict(zip(volumes, pool.map(is_interrupted, volumes, volumes.values())))
            for steps in batch:
                if not outcomes[f"right-{steps}"]:
                    return
                yield steps

    for steps in rounds():
        done = repeat(f"right-{steps}")
        rig.expect(done.returncode == 0 and not left(f"right-{steps}"), f"after {steps} steps, a repeat does not finish: {done.stderr}")
        if destroy(f"wrong-{steps}", env={"TARN_LOG_ENDPOINT_URL": main}).returncode:
            repeat(f"wrong-{steps}", check=True)
        rig.expect(not left(f"wrong-{steps}"), f"after {steps} steps, objects stay in the log")

    rig.url = "s3://b/lost"
    crash("lost")
    assert is_interrupted("lost", 1)
    shutil.rmtree(rig.home / "log" / "lost.d")
    if rig.tarn("destroy", rig.url, "--yes").returncode:
        rig.tarn("move-log", rig.url, "--remove", "--accept-loss")
        rig.expect(rig.tarn("destroy", rig.url, "--yes").returncode == 0, "a volume whose log is lost cannot be destroyed")
    rig.expect(rig.tarn("create", rig.url).returncode == 0, "its name is not free")
