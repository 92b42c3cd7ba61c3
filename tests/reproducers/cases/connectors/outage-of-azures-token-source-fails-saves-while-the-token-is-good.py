"""Azure's source of tokens is down for a minute, while the store is well and the mount's token has minutes left. A save waits for 40 s, and gives EIO.

Kind: hang-or-lapse
Promise: docs/operations.md: "A mount renews temporary credentials", and every command takes az:// with "The machine's managed identity".
With AWS's keys the same outage costs nothing. Microsoft says that the source may answer 410 for 70 s while it is updated.
Cause: from five minutes before a token expires, `TokenCache::get_or_insert_with` in object_store asks for another before each request, and fails the
request if it gets none. `Settings::client` in crates/s3/src/azure.rs leaves tokens to it. Traced in the mount's log.
Fix: renew in the background from half of the token's life, and keep the old one meanwhile, as crates/s3/src/credentials.rs does.
It needs `azurite-blob`. CONTROL=1 has the same outage an hour before the token expires.
"""
import base64
import contextlib
import http.server
import json
import os
import subprocess
import threading
import time

from rig import BRIDGE, sh

TIMEOUT = 300
OUTAGE = 60


def start_azurite(rig, answer):
    """Starts the emulator, taking tokens, and a managed identity's source of them. `answer()` gives its status, and the life of a token."""
    key, certificate = rig.home / "key.pem", rig.home / "certificate.pem"
    sh("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key, "-out", certificate, "-subj", "/CN=store",
       "-addext", f"subjectAltName=IP:{BRIDGE}", "-addext", "basicConstraints=CA:FALSE")
    azurite = subprocess.Popen(["azurite-blob", "--blobHost", BRIDGE, "--blobPort", "0", "--inMemoryPersistence", "--disableTelemetry", "--silent",
                                "--skipApiVersionCheck", "--oauth", "basic", "--cert", certificate, "--key", key],
                               stdout=subprocess.PIPE, text=True, env=rig.env | {"AZURITE_ACCOUNTS": "tarn:dGFybi1zZWNyZXQ="})
    endpoint = next(line for line in azurite.stdout if "listens on" in line).split()[-1] + "/tarn"

    def token(life):
        now = int(time.time())
        claims = {"aud": "https://storage.azure.com", "iss": "https://sts.windows.net/tenant/", "iat": now - 60, "nbf": now - 60, "exp": now + life}
        return ".".join(base64.urlsafe_b64encode(json.dumps(it).encode()).decode().rstrip("=") for it in ({"alg": "RS256", "typ": "JWT"}, claims, "signed"))

    sh("curl", "--fail", "--noproxy", "*", "--cacert", certificate, "-X", "PUT", "-H", f"Authorization: Bearer {token(60)}", "-H", "x-ms-version: 2023-11-03",
       f"{endpoint}/box?restype=container")

    class Source(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            status, life = answer()
            body = json.dumps({"access_token": token(life), "expires_on": str(int(time.time()) + life)} if status == 200 else {"error": "unavailable"})
            with contextlib.suppress(OSError):
                self.send_response_only(status), self.end_headers(), self.wfile.write(body.encode())

    source = http.server.ThreadingHTTPServer((BRIDGE, 0), Source)
    threading.Thread(target=source.serve_forever, daemon=True).start()
    rig.url = "az://box/v"
    rig.env |= {"AZURE_STORAGE_ACCOUNT": "tarn", "AZURE_STORAGE_ENDPOINT": endpoint, "SSL_CERT_FILE": str(certificate),
                    "IDENTITY_ENDPOINT": f"http://{BRIDGE}:{source.server_port}/token"}
    rig.tarn("create", rig.url, check=True)


def run(rig):
    life, down_until = 3600 if os.environ.get("CONTROL") else 305, 0
    start_azurite(rig, lambda: (410 if time.monotonic() < down_until else 200, life))
    here = rig.mount("here")
    (here / "before").write_text("saved")
    rig.note_fault()
    down_until = time.monotonic() + OUTAGE
    while time.monotonic() < down_until:
        began = time.monotonic()
        try:
            (here / "during").write_text("saved")
        except OSError as error:
            rig.expect(False, f"a save during the outage failed after {time.monotonic() - began:.0f} s: {error.strerror}")
            time.sleep(max(0, down_until - time.monotonic()))
        time.sleep(0.2)
    deadline = time.monotonic() + 20
    while True:
        try:
            return (here / "after").write_text("saved")
        except OSError as error:
            if time.monotonic() > deadline:
                return rig.expect(False, f"saves still fail 20 s after the source came back: {error.strerror}")
        time.sleep(0.5)
