"""One damaged snapshot does not make `tarn rekey` blame its volume's head."""
import os


def run(rig):
    rig.start(latency="2")
    for name in "one", "two":
        rig.tarn("snapshot", rig.url, name, check=True)
    head = min((rig.home / "store/b.d/v.d/snapshot.d").glob("*/head.o"))
    if not os.environ.get("CONTROL"):
        stored = bytearray(head.read_bytes())
        stored[-10] ^= 1
        head.write_bytes(stored)
    said = rig.tarn("rekey", rig.url, env={"AWS_SSE_KMS_KEY_ID": "next"}).stderr.partition("\n")[0]
    is_changed = "the key next" in rig.tarn("status", rig.url, check=True).stdout
    rig.expect(f"{rig.url}: its head is damaged" not in said, f"it said {said!r}, though that head is sound (key changed: {is_changed})")
