"""`tarn destroy` succeeds while Azure throttles one in three of the deletions in each batch.

CONTROL=1 throttles one in three whole batches instead.
"""
import os
import random
import re

from azurite import start_azurite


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
