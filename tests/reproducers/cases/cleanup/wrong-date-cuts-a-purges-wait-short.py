"""A gateway dates its replies an hour off, for a mount whose PUT is held up or for the purge. The purge still waits for that PUT (promise 175)."""
import email.utils
import time

from late_puts import LatePut


def run(rig):
    def gateway(hours, send=lambda method, path, headers, forward: forward()):
        def date(*request):
            if reply := send(*request):
                wrong = email.utils.formatdate(time.time() + 3600 * hours, usegmt=True)
                return reply[0], [(name, wrong if name.lower() == "date" else value) for name, value in reply[1]], reply[2]

        return rig.proxy(date, store)

    rig.start(latency="2", store_flags=("--signature-seconds", "15"))
    store = rig.env["AWS_ENDPOINT_URL"]
    for at_mount, at_purge in (-1, 0), (0, 1):
        rig.url = f"s3://b/v{at_purge}"
        rig.tarn("create", rig.url, check=True)
        late = LatePut(rig, "log")
        secret = rig.mount("a", env=gateway(at_mount, late.delay)) / "secret"
        secret.write_bytes(late.secret)
        secret.unlink()
        rig.umount("a").check_returncode()
        purge = rig.tarn("history", rig.url, "--purge", "--yes", env=gateway(at_purge), check=True)
        late.released.set()
        assert late.landed.wait(10)
        rig.expect("Waiting" in purge.stderr, f"with dates that are {at_mount} and {at_purge} hours ahead, the purge did not wait")
        rig.expect(not late.holders(), f"after a purge, the secret is in {late.holders()}")
