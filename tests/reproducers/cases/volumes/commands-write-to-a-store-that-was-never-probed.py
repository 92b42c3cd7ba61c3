"""No command changes a volume through an endpoint that ignores conditions, for its own bucket or for its fast log. It can still be read there.

An endpoint that passes is probed once, even by a mount that is never the steward (promise 108).
"""
import os

import fast_logs


def run(rig):
    log = fast_logs.start(rig, "--read-only-keys", latency="2")
    (rig.mount("a") / "file").write_text("file")
    rig.umount("a").check_returncode()
    rig.tarn("snapshot", rig.url, "first", check=True)

    def relay(_method, _path, _headers, forward):
        return forward()

    def stored():
        return {path: path.read_bytes() for path in (rig.home / "store").rglob("*.o") if "probe.d" not in path.parts and "pin.d" not in path.parts}

    before, elsewhere = stored(), rig.proxy(relay)
    rig.control(ignore_conditions=True)
    for command in (["gc"], ["snapshot", "second"], ["fork", "s3://b/fork"], ["rollback", "--to", "first"], ["move-log", "--remove"],
                    ["history", "--purge", "--yes"], ["quota", "1GB"], ["snapshot", "first", "--delete"]):
        done = rig.tarn(command[0], rig.url, *command[1:], env=elsewhere)
        rig.expect(done.returncode and "conflicting writes" in done.stderr, f"{command} said {done.stderr!r}")
    rig.expect(os.listdir(rig.mount("reader", "--read-only", env=elsewhere)) == ["file"], "a read-only mount shows other files")
    rig.umount("reader").check_returncode()
    rig.expect(stored() == before, "the volume has been changed")
    rig.control(ignore_conditions=False)

    rig.control(log, ignore_conditions=True)
    done = rig.tarn("gc", rig.url, env={"TARN_LOG_ENDPOINT_URL": rig.proxy(relay, log)["AWS_ENDPOINT_URL"]})
    rig.expect(done.returncode and "conflicting writes" in done.stderr, f"with such a fast log, gc said {done.stderr!r}")
    rig.control(log, ignore_conditions=False)

    probes = []

    def count(method, path, _headers, forward):
        if method == "PUT" and path.endswith(("-create", "-swap")):
            probes.append(path)
        return forward()

    endpoints = {name: rig.proxy(count, shows_probes=True) for name in ("a", "b")}
    for is_first in True, False:
        for name, env in endpoints.items():
            probes.clear()
            rig.mount(name, env=env)
            rig.expect(bool(probes) == is_first, f"{name} sent {len(probes)} probes at its {'first' if is_first else 'second'} mount")
        rig.umount("b").check_returncode()
        rig.umount("a").check_returncode()
