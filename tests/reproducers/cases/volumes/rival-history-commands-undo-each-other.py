"""`tarn history --keep` and `tarn history --limit` both take effect when they run at once."""
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start("--keep", "off")
    (rig.mount("a") / "file").write_text("work")

    def history(*flags):
        return json.loads(rig.tarn("history", rig.url, "--json", *flags, check=True).stdout)

    for days in range(7, 12):
        with ThreadPoolExecutor(1 if os.environ.get("CONTROL") else 2) as pool:
            keep = pool.submit(history, "--keep", f"{days}d")
            time.sleep(0.05)
            limit = pool.submit(history, "--limit", f"{days}0GB")
        keep.result(), limit.result()
        now = history()
        found, wanted = (now["keep_seconds"], now["bytes_limit"]), (days * 86400, days * 10**10)
        if not rig.expect(found == wanted, f"both commands succeeded, but the window and the limit are {found}, and not {wanted}"):
            break
