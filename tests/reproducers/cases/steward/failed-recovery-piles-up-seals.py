"""A lane that cannot be read for a while is sealed once, however often the recovery tries again.

More seals would each have to be read too, and would in time reach the slots in which the lane's writer resumes.
"""
import time


def run(rig):
    rig.start(latency="5")
    (rig.mount("dead") / "f").write_text("saved")
    rig.kill("dead")
    seals, until = set(), time.monotonic() + 8

    def refuse_segments(method, path, headers, forward):
        if "/log/00000001/" in path and method == "PUT":
            seals.add(path)
        elif "/log/00000001/" in path and method == "GET" and time.monotonic() < until:
            time.sleep(0.2)
            return 403, [], b"<Error><Code>AccessDenied</Code></Error>"
        return forward()

    text = (rig.mount("next", env=rig.proxy(refuse_segments)) / "f").read_text()
    assert seals and text == "saved" and time.monotonic() > until, "the recovery did not have to wait"
    rig.expect(len(seals) == 1, f"the lane was sealed {len(seals)} times")
