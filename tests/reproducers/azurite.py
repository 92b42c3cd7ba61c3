"""Microsoft's emulator of Azure Blob Storage. It needs `azurite-blob`, which `scripts/test-long.sh open` installs."""
import base64
import contextlib
import http.server
import json
import subprocess
import threading
import time
from pathlib import Path

from rig import BRIDGE, sh


def start_azurite(rig):
    """Starts the emulator, with the container `box`, and points the rig's commands at it."""
    script = Path(__file__).resolve().parents[2] / "scripts/azurite.sh"
    azurite = subprocess.Popen([script, BRIDGE, "0", "box"], stdout=subprocess.PIPE, text=True, env=rig.env)
    endpoint = azurite.stdout.readline().split()[-1]
    rig.env |= {"AZURE_STORAGE_ACCOUNT": "tarn", "AZURE_STORAGE_KEY": "dGFybi1zZWNyZXQ=", "AZURE_STORAGE_ENDPOINT": endpoint, "AZURE_ALLOW_HTTP": "true"}
    return endpoint


def start_with_tokens(rig, answer):
    """Starts the emulator, taking tokens, and a managed identity's source of them. `answer()` gives its status, a token's life, and what it says that is."""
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
            status, life, believed = answer()
            body = json.dumps({"access_token": token(life), "expires_on": str(int(time.time()) + believed)} if status == 200 else {"error": "unavailable"})
            with contextlib.suppress(OSError):
                self.send_response_only(status), self.end_headers(), self.wfile.write(body.encode())

    source = http.server.ThreadingHTTPServer((BRIDGE, 0), Source)
    threading.Thread(target=source.serve_forever, daemon=True).start()
    rig.url = "az://box/v"
    rig.env |= {"AZURE_STORAGE_ACCOUNT": "tarn", "AZURE_STORAGE_ENDPOINT": endpoint, "SSL_CERT_FILE": str(certificate),
                "IDENTITY_ENDPOINT": f"http://{BRIDGE}:{source.server_port}/token"}
    rig.tarn("create", rig.url, check=True)
