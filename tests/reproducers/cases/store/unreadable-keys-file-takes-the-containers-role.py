"""A file of keys that cannot be read, or that is named and missing, is an error, and the container's role is not asked."""
import http.server
import json
import os
import threading


def run(rig):
    rig.start(latency="2")
    asked = []

    class Role(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            asked.append(self.path)
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(json.dumps({"AccessKeyId": "tarn", "SecretAccessKey": "tarn-secret", "Token": "t", "Expiration": "2099-01-01T00:00:00Z"}).encode())

    server = http.server.HTTPServer(("127.0.0.1", 0), Role)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    mock = f"http://127.0.0.1:{server.server_port}"
    config, keys = rig.home / "config", rig.home / "keys"
    config.write_text("[profile worker]\nregion = us-east-1\n")
    keys.write_text("[worker]\naws_access_key_id = tarn\naws_secret_access_key = tarn-secret\n")
    keys.chmod(0o644 if os.environ.get("CONTROL") else 0o600)
    del rig.env["AWS_ACCESS_KEY_ID"], rig.env["AWS_SECRET_ACCESS_KEY"]
    rig.env |= {"AWS_PROFILE": "worker", "AWS_CONFIG_FILE": str(config), "AWS_CONTAINER_CREDENTIALS_FULL_URI": f"{mock}/role",
                    "AWS_EC2_METADATA_DISABLED": "true", "AWS_EC2_METADATA_SERVICE_ENDPOINT": mock}
    for file in [keys] if os.environ.get("CONTROL") else [keys, rig.home / "missing"]:
        asked.clear()
        done = rig.tarn("fsck", rig.url, env={"AWS_SHARED_CREDENTIALS_FILE": str(file)}, prefix=["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups"])
        rig.expect(not asked, f"with the file {file.name!r}, fsck took the container's role and exited with {done.returncode}")
