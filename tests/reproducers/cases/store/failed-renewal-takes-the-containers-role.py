"""A mount whose `credential_process` fails at a renewal keeps its keys, and never signs with its container's role."""
import http.server
import json
import os
import threading
import time

from rig import BRIDGE

LIFE = 30  # The first renewal comes after half of it.


def expiry(seconds):
    return time.strftime("%FT%TZ", time.gmtime(time.time() + seconds))


def run(rig):
    rig.start(latency="5")

    class Role(http.server.BaseHTTPRequestHandler):
        """Stands for the container's role. `tarn store` knows its keys by their token alone."""

        def do_GET(self):
            body = json.dumps({"AccessKeyId": "tarn", "SecretAccessKey": "tarn-secret", "Token": "containers", "Expiration": expiry(21600)})
            self.send_response_only(200)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body.encode())

    server = http.server.ThreadingHTTPServer((BRIDGE, 0), Role)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    source, fault, calls, config = (rig.home / name for name in ("source", "fault", "calls", "config"))
    source.write_text(f"""#!/bin/sh
echo >> {calls}
rm {fault} 2>/dev/null && exit 1
echo '{{"Version": 1, "AccessKeyId": "tarn", "SecretAccessKey": "tarn-secret", "SessionToken": "given", "Expiration": "'$(date -ud '+{LIFE} sec' +%FT%TZ)'"}}'
""")
    source.chmod(0o755)
    config.write_text(f"[profile tenant]\ncredential_process = {source}\n")
    tokens = []

    def note_token(method, path, headers, forward):
        tokens.append(headers["x-amz-security-token"])
        return forward()

    a = rig.mount("a", env=rig.proxy(note_token) | {
        "AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "HOME": str(rig.home), "AWS_CONFIG_FILE": str(config), "AWS_PROFILE": "tenant",
        "AWS_EC2_METADATA_DISABLED": "true", "AWS_CONTAINER_CREDENTIALS_FULL_URI": f"http://{BRIDGE}:{server.server_port}/role"})
    (a / "before").write_text("saved")
    assert set(tokens) == {"given"}, set(tokens)
    asked = len(calls.read_text())
    if not os.environ.get("CONTROL"):
        fault.touch()
    while len(calls.read_text()) == asked:
        time.sleep(0.2)
    for number in range(15):
        time.sleep(1)
        (a / f"after-{number}").write_text("saved")
    rig.expect(set(tokens) == {"given"},
               f"after one failure of its source the mount signed {tokens.count('containers')} requests with the container's role, and 15 s later its keys were the {tokens[-1]}")
