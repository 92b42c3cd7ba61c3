"""Azure calls a mount's token expired before the mount does, as after its machine has slept. The source has a good one, but is not asked for up to 55 minutes.

Kind: hang-or-lapse
Promise: docs/operations.md: "A mount renews temporary credentials". AWS's keys are fetched again as soon as the store disowns them.
Cause: object_store keeps a token until an `Instant`, whose clock stands still while a machine sleeps. `CloudBackend::in_azure` in crates/s3/src/backend.rs
has no `credentials`, so `signed` and `classify` never doubt a token. Read. The case stands for the sleep with a token that ends before its stated time.
Fix: keep Azure's tokens in Tarn, and fetch another after a 401 or 403.
It needs `azurite-blob`. CONTROL=1 has the source state the true time.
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

LIFE = 10


def start_azurite(rig, answer):
    """Starts the emulator, taking tokens, and a managed identity's source of them. `answer()` gives a token's life, and what the mount takes it to be."""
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
            life, believed = answer()
            body = json.dumps({"access_token": token(life), "expires_on": str(int(time.time()) + believed)})
            with contextlib.suppress(OSError):
                self.send_response_only(200), self.end_headers(), self.wfile.write(body.encode())

    source = http.server.ThreadingHTTPServer((BRIDGE, 0), Source)
    threading.Thread(target=source.serve_forever, daemon=True).start()
    rig.url = "az://box/v"
    rig.env |= {"AZURE_STORAGE_ACCOUNT": "tarn", "AZURE_STORAGE_ENDPOINT": endpoint, "SSL_CERT_FILE": str(certificate),
                    "IDENTITY_ENDPOINT": f"http://{BRIDGE}:{source.server_port}/token"}
    rig.tarn("create", rig.url, check=True)


def run(rig):
    lives = []
    start_azurite(rig, lambda: (life := lives.pop() if lives else 3600, life if os.environ.get("CONTROL") else 3600))
    lives.append(LIFE)
    here = rig.mount("here")
    assert not lives
    rig.note_fault()
    time.sleep(LIFE + 1)
    try:
        (here / "file").write_text("saved")
    except OSError as error:
        rig.expect(False, f"a save failed, although the source has a good token: {error.strerror}")
