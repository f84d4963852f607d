"""Spreads a client's requests over the ingresses, and keeps them away from one that is unfit or silent.

It is round-robin with outlier ejection. A wait alone proves nothing, since a workflow may take long and the client may
itself have stalled. So an ingress is silent only if it ignores a probe that another one answers. Leaving it is paid for
from a retry budget, so that the repeats cannot overload the other ingresses.
"""

import asyncio
import math
import time
from collections.abc import Callable
from dataclasses import dataclass

QUIET_SECONDS = 0.05
"""An ingress is probed after so long without an answer, and then has as long again."""
_LONGEST_BETWEEN_LOOKS = 1.0
_FIRST_BETWEEN_TRIALS, _LONGEST_BETWEEN_TRIALS = 0.25, 5.0
# A probe that needs a new connection under TLS takes three round trips, where the other may have taken one.
_ROUND_TRIPS_OF_A_PROBE = 3
# In the budget's unit, which is what one answer earns.
_PRICE_OF_LEAVING = 5
_FIRST_BUDGET, _LARGEST_BUDGET = 100 * _PRICE_OF_LEAVING, 10_000 * _PRICE_OF_LEAVING

Probe = Callable[["Ingress"], asyncio.Future[bool]]
"""Asks whether an ingress is alive, or joins the question that is open. It gives whether any answer came."""


@dataclass(eq=False, slots=True)
class Ingress:
    url: str
    heard_at: float = -math.inf
    suspect_since: float | None = None
    next_trial: float = 0

    def hear(self) -> None:
        self.heard_at = time.monotonic()

    def suspect(self) -> None:
        """The pause between trials grows with the trouble, since each trial delays a request."""
        now = time.monotonic()
        if self.suspect_since is None:
            self.suspect_since = now
        self.next_trial = now + min(max(now - self.suspect_since, _FIRST_BETWEEN_TRIALS), _LONGEST_BETWEEN_TRIALS)

    def is_quiet(self) -> bool:
        return time.monotonic() >= self.heard_at + QUIET_SECONDS


class Balancer:
    def __init__(self, urls: list[str]) -> None:
        self.all = [Ingress(url) for url in urls]
        self._last = self.all[-1]
        self._budget = _FIRST_BUDGET

    def pick(self, *, may_be_trial: bool) -> Ingress:
        """The next ingress in turn that is not suspect. A suspect one gets a request now and then, as a trial."""
        others, now = self._after(self._last), time.monotonic()
        fit = (it for it in others if it.suspect_since is None or (may_be_trial and it.next_trial <= now))
        self._last = chosen = next(fit, others[0])
        if chosen.suspect_since is not None:
            chosen.suspect()
        return chosen

    def pick_after(self, ingress: Ingress) -> Ingress:
        """The first other ingress that is not suspect, or else the very next."""
        others = self._after(ingress)
        return next((it for it in others[:-1] if it.suspect_since is None), others[0])

    def _after(self, ingress: Ingress) -> list[Ingress]:
        place = self.all.index(ingress) + 1
        return self.all[place:] + self.all[:place]

    def note_answer(self, ingress: Ingress) -> None:
        """The cluster has answered there, and not with the advice to go elsewhere."""
        ingress.suspect_since, self._budget = None, min(self._budget + 1, _LARGEST_BUDGET)

    async def await_silence(self, ingress: Ingress, probe: Probe) -> None:
        """Ends when a try that has waited `QUIET_SECONDS` at this ingress should leave it. It needs two ingresses."""
        began = time.monotonic()
        while True:
            if ingress.is_quiet() and await self._is_silent(ingress, probe):
                ingress.suspect()
                if self._budget >= _PRICE_OF_LEAVING:
                    self._budget -= _PRICE_OF_LEAVING
                    return
            await asyncio.sleep(min(max((time.monotonic() - began) / 4, QUIET_SECONDS), _LONGEST_BETWEEN_LOOKS))

    async def _is_silent(self, ingress: Ingress, probe: Probe) -> bool:
        asked, other = time.monotonic(), self.pick_after(ingress)
        own, others = probe(ingress), probe(other)
        await asyncio.wait([own, others], return_when=asyncio.FIRST_COMPLETED)
        if not own.done():
            if others.cancelled() or not others.result():
                other.suspect()
                return False
            await asyncio.wait([own], timeout=max(QUIET_SECONDS, _ROUND_TRIPS_OF_A_PROBE * (time.monotonic() - asked)))
        # A probe that has failed says nothing against a connection that is open.
        return not own.done() and ingress.heard_at < asked
