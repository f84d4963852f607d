"""Wall clocks that a test sets, through libfaketime."""

from __future__ import annotations

import glob
from pathlib import Path


def faked_clock(file: Path) -> dict[str, str]:
    """The environment of a process whose wall clock follows this file."""
    return {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME_TIMESTAMP_FILE": str(file),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


def set_clock(file: Path, seconds_ahead: float) -> None:
    draft = Path(f"{file}.new")
    draft.write_text(f"{seconds_ahead:+}\n")
    draft.rename(file)
