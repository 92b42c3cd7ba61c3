"""Keys, and a witness of all that is sent to a store."""
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

from rig import Rig

# The codec of a compressed frame, and how zstd begins. A plant could hide in one.
COMPRESSED = re.compile(rb"\x01\x28\xb5\x2f\xfd[\x20\x60\xa0]")


def key_file(rig: Rig, name: str, byte: int) -> Path:
    path = Path(rig.home / f"{name}.key")
    path.write_text(bytes(range(byte, byte + 32)).hex() + "\n")
    return path


def stored(rig: Rig) -> dict[Path, bytes]:
    """Every object in the store."""
    return {path: path.read_bytes() for path in (rig.home / "store").rglob("*.o")}


def record_writes(rig: Rig, variable: str, writes: list[tuple[str, bytes]]) -> None:
    """Adds the path and the body of each PUT to `writes`, for the store that `variable` names."""

    def hook(method: str, path: str, _: object, forward: Any) -> Any:
        if method == "PUT":
            writes.append((path, forward.body))
        return forward()

    proxy: Callable[..., dict[str, str]] = rig.proxy
    rig.env[variable] = proxy(hook, endpoint=rig.env[variable])["AWS_ENDPOINT_URL"]


def shows(body: bytes, plants: list[bytes]) -> bool:
    return bool(COMPRESSED.search(body)) or any(plant in body for plant in plants)
