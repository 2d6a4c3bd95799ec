"""Gives each dataset that xarray opens by a `piecelog://` URL its own dask keys.

xarray derives the keys from the URL and from `_get_mtime`, which is `None` for every URL. Datasets
of different versions would share their keys, and dask would compute only one of them. Neither
xarray nor dask has a public hook that sees the URL.
"""

import sys
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any


@dataclass
class _UniqueMtime:
    get_mtime: Callable[[object], object]

    def __call__(self, source: object) -> object:
        is_piecelog_url = isinstance(source, str) and "piecelog://" in source
        return uuid.uuid4().hex if is_piecelog_url else self.get_mtime(source)


def install_token_hook() -> None:
    """Wrap `_get_mtime` once, if the program has imported xarray."""
    module: Any = sys.modules.get("xarray.backends.api")
    get_mtime = getattr(module, "_get_mtime", None)
    if get_mtime and not isinstance(get_mtime, _UniqueMtime):
        module._get_mtime = _UniqueMtime(get_mtime)
