"""For 70 s the store answers reads, and fails every write. A `tarn destroy` that began near the end must refuse a volume whose mount is
healthy, even if a firewall refuses its calls to that mount.
"""
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import sh


def run(rig, has_firewall=True):
    def gateway(method, path, headers, forward):
        return (503, [], b"<Error><Code>SlowDown</Code></Error>") if is_down.is_set() and method not in ("GET", "HEAD") else forward()

    is_down = threading.Event()
    rig.start(latency="2")
    env, names = rig.proxy(gateway), [f"volume-{number}" for number in range(6)]
    for name in names:
        rig.tarn("create", f"s3://b/{name}", check=True)
        (rig.mount(name, url=f"s3://b/{name}", env=env) / "file").write_text("text")
        if has_firewall:
            sh(*rig.host(name), "nft", "table ip wall { chain i { type filter hook input priority 0; iifname eth0 tcp flags syn / syn,ack reject with tcp reset; }; }")
    is_down.set()
    time.sleep(61)
    threading.Timer(9, is_down.clear).start()
    with ThreadPoolExecutor(len(names)) as pool:
        for done in pool.map(lambda name: rig.tarn("destroy", f"s3://b/{name}", "--yes", env=env), names):
            rig.expect(done.returncode != 0, "a volume was destroyed while it was mounted")
