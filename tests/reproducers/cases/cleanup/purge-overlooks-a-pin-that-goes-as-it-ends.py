"""A purge that has spared a secret for a pin says so, even if that pin goes before the command ends."""
import json
import os

from late_puts import BRIEF_SIGNATURES


def run(rig):
    source, secret = rig.home / "source", os.urandom(4096)
    source.mkdir()
    (source / "secret").write_bytes(secret)
    rig.start("--from", source, latency="2", store_flags=BRIEF_SIGNATURES)
    rig.tarn("snapshot", rig.url, "old", check=True)
    (rig.mount("a") / "secret").unlink()
    rig.umount("a").check_returncode()
    listings = []

    def delete_at_last_listing(method, path, _headers, forward):
        """The final check lists the volume, and then its pins three times, with no write in between."""
        if method != "GET" or path.endswith("prefix=v%2F"):
            listings.clear()
        elif path.endswith("prefix=v%2Fpin%2F"):
            listings.append(path)
            if len(listings) == 3 and not os.environ.get("CONTROL"):
                rig.tarn("snapshot", rig.url, "old", "--delete")
        return forward()

    purge = rig.tarn("history", rig.url, "--purge", "--yes", "--json", env=rig.proxy(delete_at_last_listing))
    is_called_clean = purge.returncode == 0 and not json.loads(purge.stdout)["pins_left_by_purge"]
    holders = [it.name for it in (rig.home / "store/b.d/v.d").rglob("*.o") if secret in it.read_bytes()]
    rig.expect(not (is_called_clean and holders), f"the purge succeeded with no pin left, and the secret is in {holders}")
