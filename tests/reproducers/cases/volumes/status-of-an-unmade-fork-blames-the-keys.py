"""If a snapshot is deleted after `tarn mount --fork-of` has returned and before its pin is stored, `tarn status` says so, and blames no key."""
import threading


def run(rig):
    rig.start(latency="2")
    rig.tarn("snapshot", rig.url, "template", check=True)
    deleted = threading.Event()

    def hold_pin(method, path, _headers, forward):
        if method == "PUT" and "/fork/" not in path and forward.body:
            deleted.wait()
        return forward()

    mount = rig.mount("a", "--fork-of", f"{rig.url}@template", url="s3://b/fork", env=rig.proxy(hold_pin))
    rig.tarn("snapshot", "--delete", rig.url, "template", check=True)
    deleted.set()
    while "deleted" not in (said := rig.tarn("status", mount).stderr):
        pass
    rig.expect("AWS_" not in said and "store refused" not in said, f"the status said: {said}")
