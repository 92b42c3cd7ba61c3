"""A user who has many user ids cannot hold up other users' closes by keeping hundreds of `write` calls stalled."""
from stalled_writers import close_beside_stalled_writers

USERS, WRITERS = 6, 100


def run(rig):
    close_beside_stalled_writers(rig, range(100000, 100000 + USERS), WRITERS)
