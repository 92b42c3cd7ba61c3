"""`tarn copy` outlasts its source's cleanup, with a pin or without. Neither it nor `tarn detach` relies on bytes that were damaged on their way."""
import threading

from crashing import stored_files, write

TIMEOUT = 200


def damaged(reply):
    status, headers, body = reply
    return status, headers, bytes(len(body)) if status < 300 else body


def copy_beside_cleanup(rig, key):
    before, trees, lock = write(rig, rig.url, file=6 << 20), [], threading.Lock()

    def clean_up_first(method, path, _headers, forward):
        if method == "GET" and "pack/" in path:
            with lock:
                if not trees:
                    trees.append(write(rig, rig.url, file=6 << 20))
                    rig.tarn("gc", rig.url, check=True)
        return forward()

    keys = {f"TARN_TARGET_{name}": rig.env[f"AWS_{name}"] for name in ("ACCESS_KEY_ID", "SECRET_ACCESS_KEY")}
    rig.tarn("copy", rig.url, target := f"s3://b/by-{key}", env=rig.proxy(clean_up_first) | keys | {"AWS_ACCESS_KEY_ID": key}, check=True)
    rig.expect(trees and stored_files(rig, target) == (trees[0] if key == "reader" else before), f"{target} has other files")


def run(rig):
    rig.start("--keep", "off", latency="0-2")
    for key in rig.env["AWS_ACCESS_KEY_ID"], "reader":
        copy_beside_cleanup(rig, key)

    spoiling = rig.proxy(lambda method, path, _, forward: damaged(forward()) if method == "GET" and "/spoilt/repack/" in path else forward())
    done = rig.tarn("copy", rig.url, "s3://b/spoilt", env=spoiling)
    rig.expect("does not read back" in done.stderr and stored_files(rig, "s3://b/spoilt") is None, f"a copy was not checked: {done.stderr}")

    def damage_first_reply(method, path, _headers, forward):
        is_first = method == "GET" and "pack/" in path and path not in seen
        seen.add(path)
        return damaged(forward()) if is_first else forward()

    seen = set()
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    rig.tarn("detach", "s3://b/fork", env=rig.proxy(damage_first_reply), check=True)
    rig.expect(stored_files(rig, "s3://b/fork") == stored_files(rig, rig.url), "a detached fork has other files")
