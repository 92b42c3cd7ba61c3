"""No save fails while mounts fill links of 80 Mbit/s with files of 900 KiB, though that gets some of them suspended."""
from full_links import save_over_full_links

TIMEOUT = 500


def run(rig):
    save_over_full_links(rig, 900 << 10)
