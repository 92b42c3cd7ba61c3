"""A proxy answers a pack's PUT, and sends it again after the file's removal and a purge. The secret is then in the store again.

Kind: security
Cause: a purge waits for signatures to expire only if some PUT has gone unanswered, and no mount knows of this copy.
A possible fix: an option by which a purge always waits, for half an hour on S3.
"""
import http.client

from late_puts import LatePut


def run(rig):
    rig.start("--keep", "1d", latency="2", store_flags=("--signature-seconds", "60"))
    late, copies = LatePut(rig, "pack", size=12 << 20), []

    def keep_a_copy(method, path, headers, forward):
        if method == "PUT" and "/pack/" in path:
            copies.append((path, forward.body, dict(headers)))
        return forward()

    (rig.mount("a", "--frugal", env=rig.proxy(keep_a_copy)) / "secret").write_bytes(late.secret)
    rig.umount("a").check_returncode()
    (rig.mount("b") / "secret").unlink()
    rig.umount("b").check_returncode()
    rig.tarn("history", rig.url, "--purge", "--yes", check=True, timeout=240)
    assert copies and not late.holders()
    for copy in copies:
        store = http.client.HTTPConnection(rig.env["AWS_ENDPOINT_URL"].removeprefix("http://"))
        store.request("PUT", *copy)
        print(store.getresponse().status)
    rig.expect(not late.holders(), f"after a purge, the secret is in {len(late.holders())} objects")
    rig.tarn("gc", rig.url, check=True)
    print("after a cleanup:", late.holders())
