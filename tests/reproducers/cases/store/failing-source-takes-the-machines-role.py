"""A command whose `credential_process` fails, at once or after 17 s, says so, and does not take the machine's role."""
import http.server
import json
import threading

from rig import BRIDGE


class MachinesRole(http.server.BaseHTTPRequestHandler):
    was_asked = False

    def do_GET(self):
        MachinesRole.was_asked = True
        keys = {"Code": "Success", "AccessKeyId": "tarn", "SecretAccessKey": "tarn-secret", "Token": "token", "Expiration": "2100-01-01T00:00:00Z"}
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
    env = {"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "HOME": str(rig.home), "AWS_CONFIG_FILE": str(config), "AWS_EC2_METADATA_DISABLED": "",
               "AWS_EC2_METADATA_SERVICE_ENDPOINT": f"http://{BRIDGE}:{server.server_port}"}
    for seconds in 0, 17:
        script.write_text(f"sleep {seconds}; exit 1")
        done = rig.tarn("status", rig.url, env=env)
        rig.expect(done.returncode != 0 and "credential process failed" in done.stderr and not MachinesRole.was_asked,
                   f"with a source that fails after {seconds} s, the status was {done.returncode}: {done.stderr.strip()}")
    config.write_text("")
    done = rig.tarn("status", rig.url, env=env)
    rig.expect(done.returncode == 0 and MachinesRole.was_asked, f"with no other source, the machine's role was not used: {done.stderr.strip()}")
