"""Azure throttles one in three of the deletions in each batch. `tarn destroy` sends them all again and again, and gives up after 30 s.

Kind: broken-promise
Promise: docs/architecture.md: a store's throttling costs only time. Azure counts, runs and answers each request in a batch by itself.
Cause: `checked_for_azure` in crates/s3/src/transport.rs fails the batch for any one deletion, and `Bucket::delete` repeats all its keys, up to 1,000.
So it succeeds only if none of them is throttled at once, and each repeat adds to the load. Traced by the requests.
Fix: repeat only the keys that are left.
It needs `azurite-blob`. CONTROL=1 throttles one in three whole batches instead.
"""
import os
import random
import re
import subprocess
import sys
from pathlib import Path

from rig import BRIDGE


def start_azurite(rig):
    """Starts the emulator, with the container `box`, and points the rig's commands at it."""
    script = Path(sys.modules["rig"].__file__).parents[2] / "scripts/azurite.sh"
    azurite = subprocess.Popen([script, BRIDGE, "0", "box"], stdout=subprocess.PIPE, text=True, env=rig.env)
    endpoint = azurite.stdout.readline().split()[-1]
    rig.env |= {"AZURE_STORAGE_ACCOUNT": "tarn", "AZURE_STORAGE_KEY": "dGFybi1zZWNyZXQ=", "AZURE_STORAGE_ENDPOINT": endpoint, "AZURE_ALLOW_HTTP": "true"}
    return endpoint


def run(rig):
    endpoint = start_azurite(rig)
    rig.url = "az://box/v"
    rig.tarn("create", rig.url, check=True)
    here = rig.mount("here")
    for number in range(150):
        (here / str(number)).write_bytes(os.urandom(1 << 20))
    rig.umount("here")
    sent = []

    def hook(method, path, headers, forward):
        if method != "POST":
            return forward()
        if os.environ.get("CONTROL"):
            return (503, [], b"<Error><Code>ServerBusy</Code></Error>") if random.random() < 1 / 3 else forward()
        status, headers, body = forward()
        sent.append(body.count(b"\nHTTP/1.1 "))
        # Azurite has made these deletions, which only helps the repeats.
        busy = b"\nHTTP/1.1 503 Server Busy\r\nx-ms-error-code: ServerBusy\r\n\r\n<Error><Code>ServerBusy</Code></Error>\r\n"
        return status, headers, re.sub(rb"(?s)\nHTTP/1.1 .*?(?=--batch)", lambda part: busy if random.random() < 1 / 3 else part[0], body)

    proxy = rig.proxy(hook, endpoint.removesuffix("/tarn"))["AWS_ENDPOINT_URL"]
    done = rig.tarn("destroy", rig.url, "--yes", "--json", env={"AZURE_STORAGE_ENDPOINT": f"{proxy}/tarn"})
    said = done.stderr.partition("Error: ")[2].partition("\n")[0]
    rig.expect(not done.returncode, f"it sent {sum(sent)} deletions for {max(sent, default=0)} blobs, and failed: {said}")
