"""`tarn destroy` must refuse a volume that is mounted, even if a gateway before the store has a clock that is a minute ahead.

Reverse proxies put their own `Date` on a reply, which makes the head look old. The control is the same gateway with the right time.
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
