"""A server in a run that resets each connection as soon as it has accepted it is given each only once."""
import contextlib
import socket
import subprocess

CONNECTIONS = 2000
SERVER = r"""
#include <netinet/in.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    int listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), client;
    struct sockaddr_in address = {AF_INET, htons(7000)};
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 9) || write(1, "\n", 1) != 1) return 1;
    for (;;)
        if ((client = accept(listener, 0, 0)) >= 0) {
            setsockopt(client, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
            if (close(client) || write(1, "x", 1) != 1) return 1;
        }
}
"""


def run(rig):
    rig.start(latency="0-1")
    server = subprocess.Popen([rig.binary, "run", rig.mount("a"), "--", rig.compile(SERVER)], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    assert server.stdout.readline() == b"\n"
    for _ in range(CONNECTIONS):
        with contextlib.suppress(ConnectionResetError), socket.create_connection(("127.0.0.1", 7000)) as client:
            client.recv(1)
    server.terminate()
    accepted = len(server.stdout.read())
    assert accepted >= CONNECTIONS - 1, accepted
    rig.expect(accepted <= CONNECTIONS, f"the server accepted {accepted} connections, and {CONNECTIONS} were made")
