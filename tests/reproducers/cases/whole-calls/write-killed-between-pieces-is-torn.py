"""At whatever moment of a large write its program is killed, the call leaves all its bytes or none, even if its thread is gone before the close."""
from vanishing_writers import kill_writers


def run(rig):
    kill_writers(rig, "memset(malloc(size), 'n', size)")
