"""The handler by which an ingress asks whether a signal can be read, before it acknowledges that signal."""

from collections.abc import Awaitable, Callable
from typing import Any

from ._failure import shorten
from ._json import SCALARS, BadValue, Codec, Json, LossyValue
from ._state import State

SIGNAL_CHECK = "tidewater.check-signal"


def needs_check(hint: object) -> bool:
    """The schemas of JSON's own types say all."""
    return hint not in (Any, object, None, *SCALARS)


def checker(codecs: dict[tuple[str, str], Callable[[], Codec]]) -> Callable[[State, Json], Awaitable[str | None]]:
    """`codecs` is by the names of a workflow and of its signal."""

    async def check(_: State, asked: Json) -> str | None:
        workflow, signal, schema, value = asked
        codec = codecs.get((workflow, signal))
        try:
            # Another schema is another build's, which may read more.
            if codec and codec().schema == schema:
                codec().read(value)
        except BadValue as error:
            return shorten(str(error)) if error.is_certain and not isinstance(error, LossyValue) else None
        return None

    return check
