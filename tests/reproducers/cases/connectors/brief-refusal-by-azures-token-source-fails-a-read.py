"""Azure's source of tokens answers 400 for three seconds, while the store is well and the mount's token has minutes left. A read gives EIO at once.

Kind: wrong-answer
Promise: docs/operations.md: "A mount renews temporary credentials". With AWS's keys a failed renewal keeps the old ones.
Cause: in a token's last five minutes, object_store asks for another before each request, and fails the request if it gets none.
`Transport::ask_for_token` in crates/s3/src/transport.rs calls 400, 401 and 403 a refusal, which is never retried. A steward also resigns. Traced in the mount's log.
Fix: renew in the background, and keep the old token meanwhile, as crates/s3/src/credentials.rs does.
It needs `azurite-blob`. CONTROL=1 has the same fault an hour before the token expires.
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
    life, down_until = 3600 if os.environ.get("CONTROL") else 290, 0
    start_azurite(rig, lambda: (400 if time.monotonic() < down_until else 200, life))
    content = os.urandom(3 << 20)
    (rig.mount("writer") / "file").write_bytes(content)
    rig.umount("writer")
    with open(rig.mount("reader") / "file", "rb") as file:
        rig.note_fault()
        down_until = time.monotonic() + 3
        time.sleep(0.2)  # The library asks at most every 100 ms.
        try:
            assert file.read() == content
        except OSError as error:
            rig.expect(False, f"the read failed: {error.strerror}")
