"""A mount whose source of keys fails at a renewal keeps those keys, and does not take the machine's role."""
import http.server
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from rig import BRIDGE

LIFE = 40  # The first renewal comes after half of it.
PATIENCE = 15


def keys(name, seconds):
    expiry = time.strftime("%FT%TZ", time.gmtime(time.time() + seconds))
    return json.dumps(dict(Code="Success", AccessKeyId=name, SecretAccessKey="tarn-secret", Token="token", Expiration=expiry))


def run(rig):
    rig.start(latency="5")
    is_down, has_failed, gave_machines = threading.Event(), threading.Event(), threading.Event()

    class Sources(http.server.BaseHTTPRequestHandler):
        """A container's role, which may write, and the role of its machine, which may not."""

        def do_GET(self):
            status, body = 200, "machine"
            if self.path == "/container" and is_down.is_set():
                status, body = 503, ""
                has_failed.set()
            elif self.path == "/container":
                body = keys("tarn", LIFE)
            elif self.path.endswith("/machine"):
                body = keys("reader", 21600)
                gave_machines.set()
            self.send_response_only(status)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body.encode())

        do_PUT = do_GET

    server = http.server.ThreadingHTTPServer((BRIDGE, 0), Sources)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    address = f"http://{BRIDGE}:{server.server_port}"
    a = rig.mount("a", env=dict(AWS_ACCESS_KEY_ID="", AWS_SECRET_ACCESS_KEY="", HOME=str(rig.home), AWS_EC2_METADATA_DISABLED="",
                                AWS_CONTAINER_CREDENTIALS_FULL_URI=f"{address}/container", AWS_EC2_METADATA_SERVICE_ENDPOINT=address))
    (a / "before").write_text("saved")
    is_down.set()
    has_failed.wait(LIFE)
    time.sleep(1)
    save = ThreadPoolExecutor().submit((a / "after").write_text, "saved")
    is_saved = wait([save], PATIENCE).done and not save.exception()
    rig.expect(is_saved or not gave_machines.is_set(), f"the mount took the machine's keys, and saved nothing for {PATIENCE} s, though its own were good")
    is_down.clear()
