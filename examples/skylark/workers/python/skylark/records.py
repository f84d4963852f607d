"""The names of a checkout's records.

Records are kept for good, but an id is free again after its retention. So a name also has the run. It is spelled as
the Rust services spell it, so that a cluster can change its workers' language while checkouts are under way.
"""

import functools

from tidewater import State

_MORE, _LAST = "23456789ABCDEFGH", "JKLMNPQRSTUVWXYZ"


def record_name(state: State, checkout: str) -> str:
    leader, _, serial = state.run_id.rpartition(".")
    return f"{checkout}/{_spell_leader(leader)}{_spell(int(serial) + 0x1000)}"


@functools.lru_cache(1024)
def _spell_leader(home_and_incarnation: str) -> str:
    return "".join(_spell(int(number)) for number in home_and_incarnation.split("."))


def _spell(number: int) -> str:
    digits = ""
    while number >= 16:
        digits += _MORE[number % 16]
        number //= 16
    return digits + _LAST[number]
