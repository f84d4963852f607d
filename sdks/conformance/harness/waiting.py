"""Cases wait for conditions, and never for times."""

import time

PATIENCE_SECONDS = 60


def eventually(look, is_so=bool):
    """Looks until what it sees passes the check, and returns that."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not is_so(seen := look()):
        assert time.monotonic() < deadline, f"after {PATIENCE_SECONDS} s it is still {seen!r}"
        time.sleep(0.02)
    return seen
