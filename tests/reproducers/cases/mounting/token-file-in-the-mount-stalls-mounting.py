"""`tarn mount` does not wait for itself, and then blame the store, if the path of a token file leads through the mount point.
A token beside the mount point is the control.
"""
import http.server
import json
import os
import threading

from rig import BRIDGE


class ContainersRole(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = json.dumps(dict(AccessKeyId="tarn", SecretAccessKey="tarn-secret", Token="token", Expiration="2100-01-01T00:00:00Z"))
        self.send_response_only(200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body.encode())


def run(rig):
    rig.start(latency="2")
    server = http.server.ThreadingHTTPServer((BRIDGE, 0), ContainersRole)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.chdir(rig.home)
    os.mkdir("b")
    for name, token in ("a", "token"), ("b", "b/token"):
        (rig.home / token).write_text("token")
        try:
            rig.mount(name, env=dict(AWS_ACCESS_KEY_ID="", AWS_SECRET_ACCESS_KEY="", HOME=str(rig.home), AWS_EC2_METADATA_DISABLED="true",
                                     AWS_CONTAINER_CREDENTIALS_FULL_URI=f"http://{BRIDGE}:{server.server_port}/role",
                                     AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE=token))
        except RuntimeError as error:
            rig.expect("not answering" not in str(error), f"with its token at {token}, {str(error).splitlines()[0]}")
