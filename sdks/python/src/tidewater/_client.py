"""Clients of the HTTP API. Every request is safe to repeat, so one that gets no answer goes to the next ingress."""

from __future__ import annotations

import asyncio
import concurrent.futures
import contextlib
import json
import os
import random
import threading
import time
import uuid
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Generic, Literal, Self, TypeVar, Unpack
from urllib.parse import quote

from ._balancer import QUIET_SECONDS, Balancer, Ingress
from ._cluster import Where, find
from ._failure import from_wire, log
from ._history import History, RunFilter, Runs, history_of, query_of, summary_of
from ._json import BadValue, Codec, Json, dumps, text
from ._pool import Pool
from ._questions import Question, checked_question
from ._repairs import Fork, Repair, Repaired, Settle, repaired_of, request_of
from ._schedules import Schedule, ScheduleSettings, schedule_of
from ._service import Signal, Span, Step, View, Workflow, milliseconds
from ._streams import Stream, StreamEvent, checked_stream
from ._verdicts import ANSWER_HEADER, ELSEWHERE_HEADER, Purpose, is_settled_by
from ._waits import MOST_HELD_STARTS, MOST_HELD_WAITS, News, Waits

if TYPE_CHECKING:
    import httpx

In = TypeVar("In")
Out = TypeVar("Out")
T = TypeVar("T")

_NO_INPUT: Any = None

Delivery = Literal["durable", "ended"]
"""`ended` means that the run is over. An earlier try of the same request may have reached it."""

# An ingress answers within about ten seconds, even for a workflow that goes on.
_LONGEST_ANSWER_SECONDS = 15
_LONGEST_PAGE = 1000
# A change that is repeated may get a vaguer answer than its first try would have, so it waits out a short silence.
_MAY_LEAVE_EARLY = "read", "start", "await-started"
# A burst is sent this many at a time, or the loop would be too busy to hear that an ingress is alive. A request makes
# way for the next once it is answered, or has waited so long.
_MOST_BEGINNING, _BEGINNING_SECONDS = 64, 0.1


class ClientError(Exception):
    """A request did not succeed."""


class Unavailable(ClientError):
    """The outcome is not known, and the same request may be sent again.

    No ingress answered in time, or one refused after an earlier try may have acted.
    """

    id: str | None = None
    """With this id, any client can ask for the run again, and joins it if it has started."""
    signal_id: str | None = None
    """With this id, any client can send the signal again, and the run takes it once."""
    question_id: str | None = None
    """With this id, any client can ask the question again, and gets its one answer."""
    trigger_id: str | None = None
    """With this id, any client can send the trigger again, and it queues one run."""


def _unavailable(cause: str) -> Unavailable:
    return Unavailable(f"the outcome is not known, and the same request may be sent again. The last try met {cause}")


class Mismatch(ClientError, BadValue):
    """The request was carried out, but the declared type cannot hold the answer."""


def _read(codec: Codec, answer: Json) -> Any:
    try:
        return codec.read(answer)
    except Exception as error:
        raise Mismatch(f"the request was carried out, but its answer is not of the declared type: {error}") from error


@contextlib.contextmanager
def _id_for(parameter: str, given: str | None) -> Iterator[str]:
    """The id that makes a request safe to repeat. A caller who is told to repeat it is told the id too."""
    id = uuid.uuid4().hex if given is None else given
    try:
        yield id
    except Unavailable as error:
        setattr(error, parameter, id)
        error.args = (f"{error}. To count once, a repeat needs {parameter}={id!r}",)
        raise


class Rejected(ClientError):
    """The cluster refused the request. After a 4xx nothing has changed."""

    def __init__(self, status: int, detail: str) -> None:
        super().__init__(f"{status}: {detail}")
        self.status, self.detail = status, detail


class NotFound(Rejected):
    """No run has this id, or the name is not exposed."""


class Conflict(Rejected):
    """This id was used with another value."""


@dataclass(frozen=True)
class Status(Generic[Out]):
    """Where a run stands."""

    state: Literal["running", "succeeded", "failed", "cancelled"]
    output: Out | None = None
    reason: str | None = None
    in_doubt: bool = False
    """Some of its work may stand, so do not just do it again under another id."""
    unread_signals: tuple[tuple[str, str], ...] = ()
    """The name and id of each signal that was acknowledged, and that the run ended without taking."""
    leftovers: str | None = None
    """What the run has left for someone to mend, such as an undo that failed."""
    rollbacks: int = 0
    failure_class: Json = None
    """The `names` and the `data` of a failure that has a class."""


class RunFailed(ClientError):
    """The run failed or was cancelled."""

    def __init__(self, status: Status[Any]) -> None:
        super().__init__(f"{status.reason or status.state}{' (in doubt)' if status.in_doubt else ''}")
        self.status, self.reason, self.in_doubt = status, status.reason or status.state, status.in_doubt
        kind = "cancelled" if status.state == "cancelled" else "terminal"
        self.failure = from_wire(
            {"kind": kind, "reason": self.reason, "in_doubt": self.in_doubt, "class": status.failure_class}
        )
        """What the workflow raised, as an instance of its class if this program has that."""


class NoReply(ClientError):
    """The run will never reply to this question. The same question id raises the same again."""

    def __init__(self, answer: Json) -> None:
        self.state: Literal["refused", "ended", "unanswered"] = answer["status"]
        """The workflow has said no; it had ended; or it may have acted on the question, and has given no answer."""
        self.reason: str = answer.get("reason", "the workflow has ended without taking the question")
        super().__init__(f"{self.state}: {self.reason}")


def _segment(name: str) -> str:
    if type(name) is not str:
        raise TypeError(f"an id or a key must be a str, and is {name!r}")
    if text(name) == "":
        raise ValueError("an id or a key cannot be empty")
    # A segment of dots would be taken as a step up the path.
    return quote(name, safe="").replace(".", "%2E")


def _path(workflow: Workflow[Any, Any], id: str) -> str:
    return f"/v1/workflows/{workflow.name}/{_segment(id)}"


def _signal_path(workflow: Workflow[Any, Any], id: str, signal: Signal[Any], signal_id: str) -> str:
    return f"{_path(workflow, id)}/signals/{signal.name}/{_segment(signal_id)}"


def _schedule_path(workflow: Workflow[Any, Any], id: str) -> str:
    return f"/v1/schedules/{workflow.name}/{_segment(id)}"


def _status(workflow: Workflow[Any, Out], answer: Json) -> Status[Out]:
    return Status(
        state=answer["status"],
        output=_read(workflow._output_for_clients, answer["output"]) if answer["status"] == "succeeded" else None,
        reason=answer.get("reason"),
        in_doubt=answer.get("in_doubt", False),
        unread_signals=tuple((it["name"], it["id"]) for it in answer.get("unread_signals", ())),
        leftovers=answer.get("leftovers"),
        rollbacks=answer.get("rollbacks", 0),
        failure_class=answer.get("class"),
    )


def _rejection(response: httpx.Response) -> Rejected:
    try:
        detail = str(response.json()["detail"])
    except (ValueError, KeyError, TypeError):
        detail = response.reason_phrase
    return {404: NotFound, 409: Conflict}.get(response.status_code, Rejected)(response.status_code, detail)


def _aim_in(response: httpx.Response) -> str | None:
    """An order or a change of a schedule acts only with an aim, which is void by the time that a late try comes."""
    try:
        return str(response.json()["aim"]) if response.status_code == 428 else None
    except (ValueError, KeyError, TypeError):
        return None


@dataclass(slots=True)
class _OfLoop:
    """What a client has on one event loop. Neither connections nor tasks can be used from another."""

    http: Pool
    waits: Waits
    turns: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(_MOST_BEGINNING))
    probes: dict[Ingress, asyncio.Task[bool]] = field(default_factory=dict)


class AsyncClient:
    """Starts, signals and reads workflows.

    Requests go to the ingresses in turn. A start or a read leaves one that has been silent for about 100 ms while
    another answers. Any request leaves an ingress that is quiet for `silence` seconds, and then does not say within as
    long again that it is alive. A request that no ingress answers for `patience` seconds raises `Unavailable`.
    """

    def __init__(self, cluster: Where = None, *, silence: float = 1, patience: float = 30) -> None:
        found = find(cluster)
        urls = [url.rstrip("/") for url in found.ingress]
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError("a client needs one or more ingress URLs, which begin with http:// or https://")
        if not (found.token and found.token.isascii() and found.token.isprintable() and " " not in found.token):
            raise ValueError("the token is empty, or has a space, a line break or another character that no token has")
        self._silence, self._patience = silence, patience
        self._balancer = Balancer(urls)
        self._headers = {"Authorization": f"Bearer {found.token}", "Content-Type": "application/json"}
        # Imported here, so that a worker needs only the standard library.
        import httpx

        self._not_sent = httpx.ConnectError
        self._tls = found._tls()
        self._loops: dict[asyncio.AbstractEventLoop, _OfLoop] = {}
        self._is_closed = False

    @property
    def _here(self) -> _OfLoop:
        loop = asyncio.get_running_loop()
        if loop not in self._loops:
            for closed in [it for it in list(self._loops) if it.is_closed()]:
                self._loops.pop(closed, None)
            self._loops[loop] = _OfLoop(Pool(self._tls), Waits(self._send_waits))
        return self._loops[loop]

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._is_closed, here = True, self._here
        await here.waits.close()
        for probe in here.probes.values():
            probe.cancel()
        await asyncio.gather(*here.probes.values(), return_exceptions=True)
        await here.http.close()

    async def run(self, workflow: Workflow[In, Out], input: In = _NO_INPUT, *, id: str | None = None) -> Out:
        """Starts a run, or joins the one with this id and input, and gives its output. Raises `RunFailed`.

        Without an `id`, each call starts a new run. Pass one if you may ask for the same work again.
        """
        if id is None:
            with _id_for("id", None) as drawn:
                return await self.run(workflow, input, id=drawn)
        body = dumps(workflow._input.write(input, 0))
        path = _path(workflow, id)
        async with self._turn("start"):
            with self._here.waits.place(MOST_HELD_STARTS) as is_held:
                answer = await self._insist(
                    "PUT", path if is_held else f"{path}?wait=false", body, "start", is_wait=is_held
                )
        return await self._output(workflow, id, _status(workflow, answer), "await-started")

    async def start(self, workflow: Workflow[In, Out], input: In = _NO_INPUT, *, id: str) -> Status[Out]:
        """Like `run`, but returns once the start is durable."""
        body = dumps(workflow._input.write(input, 0))
        return _status(workflow, await self._request("PUT", f"{_path(workflow, id)}?wait=false", body, purpose="start"))

    async def status(self, workflow: Workflow[Any, Out], *, id: str) -> Status[Out]:
        """Where a run stands now."""
        return _status(workflow, await self._request("GET", _path(workflow, id)))

    async def result(self, workflow: Workflow[Any, Out], *, id: str) -> Out:
        """Waits for a run that has been started, however long it takes, and gives its output. Raises `RunFailed`."""
        return await self._output(workflow, id, Status("running"), "read")

    async def signal(
        self, workflow: Workflow[Any, Any], signal: Signal[T], value: T, *, id: str, signal_id: str | None = None
    ) -> Delivery:
        """A run takes one signal for each `signal_id`. Pass your own if you may send this one again."""
        body = dumps(signal._codec.write(value, 0))
        with _id_for("signal_id", signal_id) as signal_id:
            path = _signal_path(workflow, id, signal, signal_id)
            delivery: Delivery = (await self._request("PUT", path, body))["delivery"]
        return delivery

    async def ask(
        self,
        workflow: Workflow[Any, Any],
        question: Question[T, Out],
        value: T = _NO_INPUT,
        *,
        id: str,
        question_id: str | None = None,
    ) -> Out:
        """Asks a running workflow, and gives its reply or raises `NoReply`.

        A run answers once for each `question_id`. Pass your own if you may ask this again.
        """
        body = dumps(checked_question(question)._signal._codec.write(value, 0))
        with _id_for("question_id", question_id) as question_id:
            path = f"{_path(workflow, id)}/questions/{question.name}/{_segment(question_id)}"
            answer = await self._request("PUT", path, body, is_wait=True)
        if answer["status"] != "replied":
            raise NoReply(answer)
        return _read(question._reply_for_clients, answer["reply"])  # type: ignore[no-any-return]

    async def cancel(self, workflow: Workflow[Any, Any], *, id: str) -> Delivery:
        """Asks a run to stop and undo its steps."""
        delivery: Delivery = (await self._request("POST", f"{_path(workflow, id)}/cancel"))["delivery"]
        return delivery

    async def query(self, handler: Step[Any, Out], *, key: str) -> Out:
        """Runs a handler as a durable, fresh read."""
        answer = await self._request("GET", f"/v1/queries/{handler.name}/{_segment(key)}")
        return _read(handler._output_for_clients, answer)  # type: ignore[no-any-return]

    async def history(self, workflow: Workflow[Any, Any], *, id: str, values: bool = False) -> History:
        """What a run has done, with its steps' `values` if asked. It needs the operator's token."""
        query = "?values=true" if values else ""
        return history_of(await self._request("GET", f"/v1/runs/{workflow.name}/{_segment(id)}{query}"))

    async def retry(self, workflow: Workflow[Any, Any], *, id: str) -> Repaired:
        """Tries a paused run, or its stuck steps, again now. It needs the operator's token."""
        return await self._repair(workflow, id, "retry")

    async def settle(self, workflow: Workflow[Any, Any], settlement: Settle, *, id: str) -> Repaired:
        """Gives a stuck step an outcome, unless the step gets its own first. It needs the operator's token."""
        return await self._repair(workflow, id, settlement)

    async def fork(self, workflow: Workflow[Any, Any], options: Fork | None = None, *, id: str) -> str:
        """Runs an ended run again with the results that stand, and gives the new id. It needs the operator's token."""
        return str((await self._repair(workflow, id, options or Fork())).fork)

    async def repair_all(self, repair: Repair, **filters: Unpack[RunFilter]) -> list[Repaired]:
        """Repairs every run that passes the filters, and says what came of each. It needs the operator's token."""
        word, body = request_of(repair)
        repaired: list[Repaired] = []
        after = None
        while True:
            page = await self._request("POST", f"/v1/runs/{word}?{query_of(filters, _LONGEST_PAGE, after)}", body)
            repaired += map(repaired_of, page["runs"])
            if (after := page["next"]) is None:
                return repaired

    async def _repair(self, workflow: Workflow[Any, Any], id: str, repair: Repair) -> Repaired:
        word, body = request_of(repair)
        return repaired_of(await self._request("POST", f"/v1/runs/{workflow.name}/{_segment(id)}/{word}", body))

    async def runs(self, *, limit: int = 100, **filters: Unpack[RunFilter]) -> Runs:
        """The newest runs that pass the filters, up to the limit. It needs the operator's token.

        If some may be missing, the list is `incomplete` or names `silent` shards, and a warning is logged.
        """
        found = Runs()
        after = None
        while len(found) < limit:
            query = query_of(filters, min(limit - len(found), _LONGEST_PAGE), after)
            page = await self._request("GET", f"/v1/runs?{query}")
            found += map(summary_of, page["workflows"])
            found.incomplete |= page.get("incomplete", False)
            found.silent = tuple(sorted({*found.silent, *page.get("silent", ())}))
            if (after := page["next"]) is None:
                break
        if found.incomplete:
            log.warning("the listing is incomplete, and may miss runs that have ended meanwhile")
        if found.silent:
            log.warning("the listing may miss runs of an earlier build: no answer from %s", ", ".join(found.silent))
        return found

    async def signal_with_start(
        self,
        workflow: Workflow[In, Any],
        input: In,
        signal: Signal[T],
        value: T,
        *,
        id: str,
        signal_id: str | None = None,
    ) -> Delivery:
        """Like `signal`, but if nothing has this id, it first starts the workflow with `input`, in one durable step."""
        body = {"input": workflow._input.write(input, 0), "value": signal._codec.write(value, 0)}
        with _id_for("signal_id", signal_id) as signal_id:
            path = f"{_signal_path(workflow, id, signal, signal_id)}/with-start"
            delivery: Delivery = (await self._request("PUT", path, dumps(body), purpose="signal-with-start"))[
                "delivery"
            ]
        return delivery

    async def view(self, workflow: Workflow[Any, Any], view: View[T], *, id: str) -> T | None:
        """What a running workflow has last published, if anything. One that has ended raises `Rejected`."""
        answer = await self._request("GET", f"{_path(workflow, id)}/views/{view.name}")
        return _read(view._codec_for_clients, answer["value"]) if answer["published"] else None

    async def follow(
        self, workflow: Workflow[Any, Any], stream: Stream[T], *, id: str, after: str = "0"
    ) -> AsyncIterator[StreamEvent[T]]:
        """For `async for`: each durable event of a run's stream, once and in order, until the run has ended."""
        has_ended = False
        while not has_ended:
            events, after, has_ended = await self._stream_page(workflow, stream, id, after)
            for event in events:
                yield event

    async def stream_token(self, workflow: Workflow[Any, Any], *, id: str, lifetime: Span = 3600) -> str:
        """A token that lets a browser read this run's streams for so long, and do nothing else."""
        path = f"{_path(workflow, id)}/stream-token?seconds={milliseconds(lifetime) // 1000}"
        return str((await self._request("GET", path))["token"])

    async def _stream_page(
        self, workflow: Workflow[Any, Any], stream: Stream[T], id: str, after: str
    ) -> tuple[list[StreamEvent[T]], str, bool]:
        """Also gives what the next page is after, and whether this is the last."""
        path = f"{_path(workflow, id)}/streams/{checked_stream(stream).name}/page?after={_segment(after)}"
        page, codec = await self._request("GET", path, is_wait=True), stream._codec_for_clients
        events = [
            StreamEvent(it["id"], it["kind"], _read(codec, it["value"]) if "value" in it else None, it.get("first"))
            for it in page["events"]
        ]
        return events, events[-1].id if events else after, page["ended"]

    async def put_schedule(
        self, workflow: Workflow[In, Any], input: In, *, id: str, **settings: Unpack[ScheduleSettings]
    ) -> Schedule:
        """Makes the workflow's schedule with this id, or replaces its settings. A paused one stays paused."""
        body = dumps({**settings, "input": workflow._input.write(input, 0)})
        return schedule_of(await self._request("PUT", _schedule_path(workflow, id), body))

    async def schedule(self, workflow: Workflow[Any, Any], *, id: str) -> Schedule:
        """How a schedule stands."""
        return schedule_of(await self._request("GET", _schedule_path(workflow, id)))

    async def schedules(self) -> list[Schedule]:
        """The schedules of all exposed workflows or, with the operator's token, of all workflows."""
        found: list[Schedule] = []
        start: str | None = ""
        while start is not None:
            page = await self._request("GET", f"/v1/schedules?from={quote(start, safe='')}")
            found += map(schedule_of, page["schedules"])
            start = page["next"]
        return found

    async def pause_schedule(self, workflow: Workflow[Any, Any], *, id: str) -> Schedule:
        """Starts no run until it is resumed. The runs that have started go on."""
        return schedule_of(await self._request("POST", f"{_schedule_path(workflow, id)}/pause"))

    async def resume_schedule(self, workflow: Workflow[Any, Any], *, id: str) -> Schedule:
        """Goes on with the next time from now."""
        return schedule_of(await self._request("POST", f"{_schedule_path(workflow, id)}/resume"))

    async def trigger_schedule(self, workflow: Workflow[Any, Any], *, id: str, trigger_id: str | None = None) -> str:
        """Queues one more run for each `trigger_id`, and gives that run's id. It may not have started yet."""
        with _id_for("trigger_id", trigger_id) as trigger_id:
            path = f"{_schedule_path(workflow, id)}/triggers/{_segment(trigger_id)}"
            return str((await self._request("PUT", path))["run_id"])

    async def delete_schedule(self, workflow: Workflow[Any, Any], *, id: str) -> None:
        """Does nothing if there is no such schedule. The runs that have started go on."""
        await self._request("DELETE", _schedule_path(workflow, id))

    async def _output(self, workflow: Workflow[Any, Out], id: str, status: Status[Out], purpose: Purpose) -> Out:
        path = f"{_path(workflow, id)}?wait=true"
        while status.state == "running":
            with self._here.waits.place(MOST_HELD_WAITS) as is_held:
                if not is_held:
                    await self._await_end(workflow, id)
                status = _status(workflow, await self._request("GET", path, purpose=purpose, is_wait=True))
        if status.state != "succeeded":
            raise RunFailed(status)
        if status.leftovers or status.unread_signals:
            left = status.leftovers or f"the unread signals {status.unread_signals}"
            log.warning("`%s` %r has succeeded, and left behind: %s", workflow.name, id, left)
        return status.output  # type: ignore[return-value]

    async def _await_end(self, workflow: Workflow[Any, Any], id: str) -> None:
        deadline = float("inf")
        while (news := await self._here.waits.ask(workflow.name, id)) != "ready":
            if isinstance(news, Exception):
                raise Unavailable(*news.args)
            deadline = float("inf") if news == "running" else min(deadline, time.monotonic() + self._patience)
            if self._is_closed or time.monotonic() > deadline:
                raise _unavailable("the closing of its client" if self._is_closed else "no answer from the run's shard")
            if news != "running":
                await asyncio.sleep(0.25)

    async def _send_waits(self, workflow: str, ids: str, hear_line: Callable[[bytes], None]) -> News | Exception:
        try:
            await self._insist("POST", f"/v1/waits/{workflow}", ids, "read", is_wait=True, hear_line=hear_line)
        except Rejected:
            # Each run's own route says what the refusal means for it.
            return "ready"
        except Unavailable as error:
            return error
        return "unknown"

    async def _request(
        self, method: str, path: str, body: str | None = None, *, purpose: Purpose | None = None, is_wait: bool = False
    ) -> Json:
        async with self._turn(purpose := purpose or ("read" if method == "GET" else "change")):
            return await self._insist(method, path, body, purpose, is_wait=is_wait)

    @contextlib.asynccontextmanager
    async def _turn(self, purpose: Purpose) -> AsyncIterator[None]:
        if self._is_closed and purpose != "await-started":
            raise RuntimeError("this client has been closed")
        turns = self._here.turns
        await turns.acquire()
        with contextlib.ExitStack() as turn:
            turn.callback(turns.release)
            turn.callback(asyncio.get_running_loop().call_later(_BEGINNING_SECONDS, turn.close).cancel)
            yield

    async def _insist(
        self,
        method: str,
        path: str,
        body: str | None,
        purpose: Purpose,
        *,
        is_wait: bool,
        hear_line: Callable[[bytes], None] | None = None,
    ) -> Json:
        """An ingress holds a wait for a run's end open, so the patience cuts no try of that short."""
        cause, tries, loop, balancer = "no answer", 0, asyncio.get_running_loop(), self._balancer
        deadline, aim, may_have_acted = float("inf"), "none", False
        may_leave = purpose in _MAY_LEAVE_EARLY and len(balancer.all) > 1
        ingress = balancer.pick(may_be_trial=may_leave)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None if is_wait else self._patience):
                while loop.time() < deadline and not self._is_closed:
                    tries += 1
                    pause = 0.25 if tries % len(balancer.all) == 0 else 0.0
                    headers = {**self._headers, "Tidewater-Aim": aim}
                    sending = self._here.http.request(
                        method, ingress.url + path, hear_line, content=body, headers=headers
                    )
                    try:
                        response = await self._try(ingress, sending, may_leave=may_leave)
                        is_from_cluster = ANSWER_HEADER in response.headers
                        if is_from_cluster and ELSEWHERE_HEADER not in response.headers:
                            balancer.note_answer(ingress)
                        else:
                            ingress.suspect()
                        if is_from_cluster and response.is_success:
                            return None if hear_line else json.loads(response.content)
                    except Exception as error:
                        # Passing any error on would hide that the request may have been sent.
                        cause = f"{ingress.url}: {error!r}"
                        may_have_acted |= not isinstance(error, self._not_sent)
                        ingress.suspect()
                    else:
                        status, rejection = response.status_code, _rejection(response)
                        cause = f"{ingress.url}: {rejection}{'' if is_from_cluster else ', and not from the cluster'}"
                        if is_from_cluster and (needed := _aim_in(response)):
                            aim, tries = needed, tries - 1
                            continue
                        if is_from_cluster and status not in (502, 503, 504):
                            is_settled = is_settled_by(purpose, status, may_have_acted=may_have_acted)
                            raise rejection if is_settled else _unavailable(cause)
                        may_have_acted = True
                        asked = response.headers.get("Retry-After", "")
                        if asked.isdecimal() and (pause or ELSEWHERE_HEADER not in response.headers):
                            pause = min(int(asked), self._patience)
                    deadline = min(deadline, loop.time() + self._patience)
                    await asyncio.sleep(pause * random.uniform(1, 1.25))
                    ingress = balancer.pick_after(ingress)
        raise _unavailable(cause)

    async def _try(
        self, ingress: Ingress, request: Coroutine[Any, Any, httpx.Response], *, may_leave: bool
    ) -> httpx.Response:
        sending = asyncio.create_task(request)
        tasks: list[asyncio.Task[Any]] = [sending]
        try:
            await asyncio.wait(tasks, timeout=QUIET_SECONDS)
            if not sending.done():
                tasks.append(asyncio.create_task(self._await_long_silence(ingress)))
                if may_leave:
                    tasks.append(asyncio.create_task(self._balancer.await_silence(ingress, self._probe)))
                await asyncio.wait(tasks, timeout=_LONGEST_ANSWER_SECONDS, return_when=asyncio.FIRST_COMPLETED)
            if not sending.done():
                raise TimeoutError("the ingress is silent")
            response = sending.result()
            ingress.hear()
            return response
        finally:
            # This closes the connection, so that the ingress stops acting on a try that has been given up.
            for task in tasks:
                task.cancel()

    async def _await_long_silence(self, ingress: Ingress) -> None:
        while True:
            began = time.monotonic()
            await asyncio.sleep(self._silence)
            if ingress.heard_at < began:
                await asyncio.wait([self._probe(ingress)])
                if ingress.heard_at < began:
                    return

    def _probe(self, ingress: Ingress) -> asyncio.Task[bool]:
        async def probe() -> bool:
            with contextlib.suppress(Exception):
                async with asyncio.timeout(self._silence):
                    await self._here.http.request("GET", f"{ingress.url}/healthz")
                ingress.hear()
                return True
            return False

        probes = self._here.probes
        if ingress not in probes or probes[ingress].done():
            probes[ingress] = asyncio.create_task(probe())
        return probes[ingress]


class Client:
    """An `AsyncClient` for code that is not async. Threads may share one."""

    def __init__(self, cluster: Where = None, *, silence: float = 1, patience: float = 30) -> None:
        self._settings = find(cluster), silence, patience
        self._restarting = threading.Lock()
        self._start()

    @property
    def _inner(self) -> AsyncClient:
        # A forked child has neither the loop's thread, nor connections of its own.
        if self._process != os.getpid():
            with self._restarting:
                if self._process != os.getpid():
                    self._start()
        return self._client

    def _start(self) -> None:
        cluster, silence, patience = self._settings
        self._client = AsyncClient(cluster, silence=silence, patience=patience)
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="tidewater-client", daemon=True)
        self._thread.start()
        self._process = os.getpid()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Other threads' requests that are still open raise `Unavailable`."""

        async def wind_up() -> None:
            others = asyncio.all_tasks() - {asyncio.current_task()}
            for task in others:
                task.cancel()
            await asyncio.gather(*others, return_exceptions=True)
            await self._inner.close()

        if self._process == os.getpid() and not self._loop.is_closed():
            self._wait(wind_up())
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    def run(self, workflow: Workflow[In, Out], input: In = _NO_INPUT, *, id: str | None = None) -> Out:
        """See `AsyncClient.run`."""
        return self._wait(self._inner.run(workflow, input, id=id))

    def start(self, workflow: Workflow[In, Out], input: In = _NO_INPUT, *, id: str) -> Status[Out]:
        """See `AsyncClient.start`."""
        return self._wait(self._inner.start(workflow, input, id=id))

    def status(self, workflow: Workflow[Any, Out], *, id: str) -> Status[Out]:
        """See `AsyncClient.status`."""
        return self._wait(self._inner.status(workflow, id=id))

    def result(self, workflow: Workflow[Any, Out], *, id: str) -> Out:
        """See `AsyncClient.result`."""
        return self._wait(self._inner.result(workflow, id=id))

    def signal(
        self, workflow: Workflow[Any, Any], signal: Signal[T], value: T, *, id: str, signal_id: str | None = None
    ) -> Delivery:
        """See `AsyncClient.signal`."""
        return self._wait(self._inner.signal(workflow, signal, value, id=id, signal_id=signal_id))

    def ask(
        self,
        workflow: Workflow[Any, Any],
        question: Question[T, Out],
        value: T = _NO_INPUT,
        *,
        id: str,
        question_id: str | None = None,
    ) -> Out:
        """See `AsyncClient.ask`."""
        return self._wait(self._inner.ask(workflow, question, value, id=id, question_id=question_id))

    def cancel(self, workflow: Workflow[Any, Any], *, id: str) -> Delivery:
        """See `AsyncClient.cancel`."""
        return self._wait(self._inner.cancel(workflow, id=id))

    def query(self, handler: Step[Any, Out], *, key: str) -> Out:
        """See `AsyncClient.query`."""
        return self._wait(self._inner.query(handler, key=key))

    def history(self, workflow: Workflow[Any, Any], *, id: str, values: bool = False) -> History:
        """See `AsyncClient.history`."""
        return self._wait(self._inner.history(workflow, id=id, values=values))

    def retry(self, workflow: Workflow[Any, Any], *, id: str) -> Repaired:
        """See `AsyncClient.retry`."""
        return self._wait(self._inner.retry(workflow, id=id))

    def settle(self, workflow: Workflow[Any, Any], settlement: Settle, *, id: str) -> Repaired:
        """See `AsyncClient.settle`."""
        return self._wait(self._inner.settle(workflow, settlement, id=id))

    def fork(self, workflow: Workflow[Any, Any], options: Fork | None = None, *, id: str) -> str:
        """See `AsyncClient.fork`."""
        return self._wait(self._inner.fork(workflow, options, id=id))

    def repair_all(self, repair: Repair, **filters: Unpack[RunFilter]) -> list[Repaired]:
        """See `AsyncClient.repair_all`."""
        return self._wait(self._inner.repair_all(repair, **filters))

    def runs(self, *, limit: int = 100, **filters: Unpack[RunFilter]) -> Runs:
        """See `AsyncClient.runs`."""
        return self._wait(self._inner.runs(limit=limit, **filters))

    def signal_with_start(
        self,
        workflow: Workflow[In, Any],
        input: In,
        signal: Signal[T],
        value: T,
        *,
        id: str,
        signal_id: str | None = None,
    ) -> Delivery:
        """See `AsyncClient.signal_with_start`."""
        return self._wait(self._inner.signal_with_start(workflow, input, signal, value, id=id, signal_id=signal_id))

    def view(self, workflow: Workflow[Any, Any], view: View[T], *, id: str) -> T | None:
        """See `AsyncClient.view`."""
        return self._wait(self._inner.view(workflow, view, id=id))

    def follow(
        self, workflow: Workflow[Any, Any], stream: Stream[T], *, id: str, after: str = "0"
    ) -> Iterator[StreamEvent[T]]:
        """See `AsyncClient.follow`."""
        has_ended = False
        while not has_ended:
            events, after, has_ended = self._wait(self._inner._stream_page(workflow, stream, id, after))
            yield from events

    def stream_token(self, workflow: Workflow[Any, Any], *, id: str, lifetime: Span = 3600) -> str:
        """See `AsyncClient.stream_token`."""
        return self._wait(self._inner.stream_token(workflow, id=id, lifetime=lifetime))

    def put_schedule(
        self, workflow: Workflow[In, Any], input: In, *, id: str, **settings: Unpack[ScheduleSettings]
    ) -> Schedule:
        """See `AsyncClient.put_schedule`."""
        return self._wait(self._inner.put_schedule(workflow, input, id=id, **settings))

    def schedule(self, workflow: Workflow[Any, Any], *, id: str) -> Schedule:
        """See `AsyncClient.schedule`."""
        return self._wait(self._inner.schedule(workflow, id=id))

    def schedules(self) -> list[Schedule]:
        """See `AsyncClient.schedules`."""
        return self._wait(self._inner.schedules())

    def pause_schedule(self, workflow: Workflow[Any, Any], *, id: str) -> Schedule:
        """See `AsyncClient.pause_schedule`."""
        return self._wait(self._inner.pause_schedule(workflow, id=id))

    def resume_schedule(self, workflow: Workflow[Any, Any], *, id: str) -> Schedule:
        """See `AsyncClient.resume_schedule`."""
        return self._wait(self._inner.resume_schedule(workflow, id=id))

    def trigger_schedule(self, workflow: Workflow[Any, Any], *, id: str, trigger_id: str | None = None) -> str:
        """See `AsyncClient.trigger_schedule`."""
        return self._wait(self._inner.trigger_schedule(workflow, id=id, trigger_id=trigger_id))

    def delete_schedule(self, workflow: Workflow[Any, Any], *, id: str) -> None:
        """See `AsyncClient.delete_schedule`."""
        return self._wait(self._inner.delete_schedule(workflow, id=id))

    def _wait(self, work: Coroutine[Any, Any, T]) -> T:
        future = asyncio.run_coroutine_threadsafe(work, self._loop)
        try:
            return future.result()
        except concurrent.futures.CancelledError:
            raise _unavailable("the closing of its client") from None
        finally:
            future.cancel()
