"""`tarn store` answers 500 when it has no descriptor to spare. If it hung up, a new mount would soon take it to be down."""
import http.client
import resource


def run(rig):
    rig.start(latency="200")
    store = http.client.HTTPConnection(rig.env["AWS_ENDPOINT_URL"].removeprefix("http://"))

    def status():
        store.request("GET", "/b/v/head")
        reply = store.getresponse()
        reply.read()
        return reply.status

    status()
    resource.prlimit(rig.pids["store"], resource.RLIMIT_NOFILE, (3, 3))
    try:
        rig.expect(status() == 500, "the store did not answer 500")
    except http.client.RemoteDisconnected:
        rig.expect(False, "the store hung up")
