"""Decides which answers end a request.

Only the cluster's own can. And a refusal speaks only of its own try: a token may have been revoked, or a workflow
withdrawn, since an earlier try acted.
"""

from typing import Literal

ANSWER_HEADER = "Tidewater-Answer"
ELSEWHERE_HEADER = "Tidewater-Elsewhere"
"""On the 503 of a node that is starting or cut off. Another ingress may do better at once."""

Purpose = Literal["read", "start", "signal-with-start", "change", "await-started"]
"""A `change` has an aim, which its refusal voids. `await-started` is a wait for a run that this call has started."""

_FINAL_AFTER_ANY_TRY = {"start": (409,), "signal-with-start": (409, 422), "change": (404, 409, 422)}


def is_settled_by(purpose: Purpose, status: int, *, may_have_acted: bool) -> bool:
    """Whether the cluster's refusal with this status shows that no try has changed anything."""
    if purpose == "read":
        return True
    if purpose == "await-started" or status >= 500:
        return False
    return not may_have_acted or status in _FINAL_AFTER_ANY_TRY[purpose]
