"""`tarn destroy` deletes a volume that is mounted and in use, if a gateway before the store has a clock that is a minute ahead.

Reverse proxies put their own `Date` on a reply. The command takes that, less `Last-Modified`, for the head's age, and takes
a head of 60 s for abandoned. The control is the same gateway with the right time.

The command could watch the head for a renewal, or call the members that it lists, before it believes the age.
"""
import email.utils
import time


def run(rig):
    rig.start()
    (rig.mount("a") / "file").write_text("text")
    for lead in 0, 90:
        def gateway(method, path, headers, forward):
            status, headers, body = forward()
            return status, [*headers, ("Date", email.utils.formatdate(time.time() + lead, usegmt=True))], body

        done = rig.tarn("destroy", rig.url, "--yes", env=rig.proxy(gateway))
        assert lead or "it is mounted" in done.stderr, "the control failed"
        rig.expect(done.returncode, f"a mounted volume was destroyed through a gateway whose clock is {lead} s ahead")
