"""A command reaches the machine's role in time, though a `credential_process` takes 17 s to fail."""
import http.server
import json
import threading

from rig import BRIDGE


class MachinesRole(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        keys = dict(Code="Success", AccessKeyId="tarn", SecretAccessKey="tarn-secret", Token="token", Expiration="2100-01-01T00:00:00Z")
        body = json.dumps(keys) if self.path.endswith("/machine") else "machine"
        self.send_response_only(200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body.encode())

    do_PUT = do_GET


def run(rig):
    rig.start(latency="2")
    server = http.server.ThreadingHTTPServer((BRIDGE, 0), MachinesRole)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    script, config = rig.home / "script", rig.home / "config"
    config.write_text(f"[default]\ncredential_process = sh {script}\n")
    env = dict(AWS_ACCESS_KEY_ID="", AWS_SECRET_ACCESS_KEY="", HOME=str(rig.home), AWS_CONFIG_FILE=str(config), AWS_EC2_METADATA_DISABLED="",
               AWS_EC2_METADATA_SERVICE_ENDPOINT=f"http://{BRIDGE}:{server.server_port}")
    for seconds in 0, 17:
        script.write_text(f"sleep {seconds}; exit 1")
        done = rig.tarn("status", rig.url, env=env)
        rig.expect(done.returncode == 0, f"with a source that fails after {seconds} s: {done.stderr.partition('Error: cannot')[2].strip()}")
