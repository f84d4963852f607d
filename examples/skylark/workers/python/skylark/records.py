"""The names of a checkout's records.

Records are kept for good, but an id is free again after its retention. So a name also has the run. It is spelled as
the Rust services spell it, so that a cluster can change its workers' language while checkouts are under way.
"""

from tidewater import State

_MORE, _LAST = "23456789ABCDEFGH", "JKLMNPQRSTUVWXYZ"


def record_name(state: State, checkout: str) -> str:
    home, incarnation, serial = map(int, state.run_id.split("."))
    name = checkout + "/"
    for number in home, incarnation, serial + 0x1000:
        while number >= 16:
            name += _MORE[number % 16]
            number //= 16
        name += _LAST[number]
    return name
