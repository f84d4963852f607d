"""The conformance suite's application. `sdks/conformance/README.md` says what each part must do."""

import argparse
import asyncio
import contextlib
import contextvars
import dataclasses
import ipaddress
import itertools
import json
import os
import socket
import sys
import threading
import time

from tidewater import (
    AsyncClient,
    Cancelled,
    Client,
    ClientError,
    Cluster,
    FailedItem,
    Failure,
    Flow,
    Fork,
    Limit,
    NoReply,
    NotFound,
    Question,
    Retry,
    RunFailed,
    Service,
    Settle,
    Signal,
    Stream,
    View,
    current_call,
    serve,
)

BUILD = os.environ.get("TIDEWATER_BUILD")
OUTSIDE = "127.0.0.1", int(os.environ["OUTSIDE_PORT"])


def misbehave(how):
    if how == "exit":
        os._exit(70)
    if how == "block":
        threading.Event().wait()
    raise RuntimeError("a bug" if how == "throw" else f"there is no operation `{how}`")


async def fail_in_task():
    async def leave():
        sys.exit("a bug")

    await asyncio.gather(leave())


def step(full_name):
    service, name = full_name.split("/")
    return Service.elsewhere(service).step(name)


def accepted(answer, *, keep_writes=False):
    if answer == "spent":
        raise Failure(answer, retryable=True, new_key=True)
    if answer in ("busy", "declined", "closed"):
        raise Failure(answer, retryable=answer == "busy", keep_writes=keep_writes)
    return answer


class Declined(Failure):
    def __init__(self, code: int) -> None:
        super().__init__("declined")
        self.code = code


class CardExpired(Declined):
    pass


@dataclasses.dataclass
class OldPerson:
    name: str
    serial: int


@dataclasses.dataclass
class NewPerson(OldPerson):
    nickname: str | None = None


Person = NewPerson if BUILD == "new" else OldPerson

store, late = Service("store"), Service("late")
totals, late_totals = store.value("totals", int), late.value("totals", int)
rows = store.table("rows", unchecked=True)
fleeting = store.table("fleeting", int, lifetime=2)
ratios, people = store.value("ratios", float), store.value("people", Person)
rooms, seats = store.counter("rooms"), store.pool("seats")


async def add_to(state, row, amount):
    state.set(row, total := (await state.get(row) or 0) + amount)
    return total


@store.handler
async def add(state, amount: int) -> int:
    return await add_to(state, totals, amount)


@late.handler(name="add")
async def add_late(state, amount: int) -> int:
    return await add_to(state, late_totals, amount)


@store.handler
async def subtract(state, amount: int) -> None:
    await add_to(state, totals, -amount)


@store.handler(query=True)
async def total(state) -> int:
    return await add_to(state, totals, 1) - 1


@store.handler
async def swap(state, person: Person) -> Person | None:
    before = await state.get(people)
    state.set(people, person)
    return before


async def ask(state, detail) -> int:
    before = await state.get(totals) or 0
    reader, writer = await asyncio.open_connection(*OUTSIDE)
    try:
        writer.write(f"{json.dumps(['ask', state.key, detail])}\n".encode())
        state.set(totals, total := before + accepted(json.loads(await reader.read())))
    finally:
        writer.close()
    return total


store.handler(reads_outside=True)(ask)
store.handler(name="ask-briefly", time_limit=0.2)(ask)


async def act(state, operation):
    match operation:
        case ["quote", value]:
            return value
        case ["seq", *operations]:
            return [await act(state, it) for it in operations]
        case ["key"]:
            return state.key
        case ["set-fleeting", value]:
            return state.set(fleeting["row"], value)
        case ["get-fleeting"]:
            return await state.get(fleeting["row"])
        case ["get", row]:
            return await state.get(rows[row])
        case ["set", row, value]:
            return state.set(rows[row], value)
        case ["delete", row]:
            return state.delete(rows[row])
        case ["set-nan"]:
            return state.set(ratios, float("nan"))
        case ["text", length]:
            return "x" * length
        case ["take", amount, limit]:
            return await state.take(rooms, amount, of=limit)
        case ["give-back", amount]:
            return state.give_back(rooms, amount)
        case ["used"]:
            return await state.used(rooms)
        case ["take-any", count, capacity]:
            return await state.take_any(seats, count, of=capacity)
        case ["take-these", items]:
            return await state.take_these(seats, items)
        case ["put-back", items]:
            return state.put_back(seats, items)
        case ["taken"]:
            return await state.taken(seats)
        case ["fail" | "fail-keeping-writes" as how, reason]:
            raise Failure(reason, keep_writes=how != "fail")
        case ["decline", code]:
            raise Declined(code)
        case ["fail-in-task"]:
            return await fail_in_task()
        case ["by-build", operations]:
            return await act(state, operations[BUILD])
    return misbehave(operation[0])


store.handler(act)

bank = Service("bank")
receipts = bank.value("receipts", unchecked=True)


def request(*message):
    """Blocks, as many clients of external systems do."""
    with socket.create_connection(OUTSIDE) as connection, connection.makefile("rb") as answer:
        connection.sendall(f"{json.dumps(message)}\n".encode())
        return json.load(answer)


async def record(state, name, answer):
    state.set(receipts, answer)
    return accepted(answer, keep_writes=True)


@bank.handler(query=True)
async def receipt(state):
    return await state.get(receipts)


for effect, time_limit in ("charge", None), ("charge-briefly", 0.5):
    bank.at_most_once(
        effect,
        call=lambda name: request("charge", name, None),
        resolve=lambda name: request("resolve", name, None),
        record=record,
        time_limit=time_limit,
    )
for effect, most in ("send", 3), ("send-for-ever", None):
    bank.idempotent(
        effect, call=lambda name, call: accepted(request("send", name, call.idempotency_key)), attempts=most
    )
bank.idempotent("send-slowly", call=lambda name: request("send", name, None), limit=Limit(rate=2, per=0.2))


def post(name: str, amount: int) -> object:
    answer = request("post", name, [amount, current_call().idempotency_key])
    if answer == "declined":
        raise CardExpired(amount)
    if answer == "broken" or (answer == "needs the new build" and BUILD != "new"):
        raise RuntimeError("a bug")
    return answer


@bank.step
async def unpost(name: str, amount: int) -> None:
    await asyncio.to_thread(request, "unpost", name, amount)


def watch(name: str, amount: int) -> object:
    call, answer = current_call(), None
    while not call.is_cancelled:
        if answer != "fall silent":
            call.heartbeat()
            answer = request("watch", name, None)
        if answer == "done":
            return answer
        time.sleep(0.02)
    return request("stopped", name, None)


PLAIN_STEPS = {
    "watch": bank.step(watch),
    "watch-briefly": bank.step(name="watch-briefly", time_limit=3)(watch),
    "post-soon": bank.step(name="post-soon", deadline=0.3)(post),
    "post": bank.step(retry=Retry(None, 0.001, 0.05))(post),
    "post-thrice": bank.step(name="post-thrice", retry=Retry(3, 0.001), undo=unpost)(post),
    "post-patiently": bank.step(name="post-patiently", retry=Retry(None, 3600, 3600))(post),
}

flows = Service("flows")
note = Signal("note", object)
progress = View("progress")


@dataclasses.dataclass
class Host:
    address: str

    def __post_init__(self) -> None:
        ipaddress.IPv4Address(self.address)


lines = Stream("lines")


@bank.step(retry=Retry(attempts=None, first_pause=0.001, longest_pause=0.05))
def recite(name: str) -> None:
    """Emits each line that the external system gives, from a thread."""
    while (line := request("line", name, None)) != "end":
        if line == "broken":
            raise RuntimeError("a bug")
        current_call().emit(lines, line)


do = Question("do", object, object)
block = Question("block", Host, str)


async def answer(flow: Flow) -> None:
    asked = await flow.question(do)
    try:
        asked.reply(await run(flow, asked.value))
    except Cancelled:
        raise
    except Failure as failure:
        asked.refuse(failure)


keys = flows.limiter("keys", Limit(concurrency=1))


@flows.workflow(expose=True, signals=[note], views=[progress], questions=[do, block], streams=[lines])
async def script(flow, operation):
    return await run(flow, operation)


@flows.workflow(expose=True, signals=[note], limit=Limit(concurrency=1))
async def single(flow, operation):
    return await run(flow, operation)


@flows.workflow(expose=True, signals=[note], serial_by="account")
async def serial(flow: Flow, event: object) -> object:
    return await run(flow, event["script"])


@bank.step(name="post-one", retry=Retry(attempts=None, first_pause=0.001, longest_pause=0.05))
async def post_one(name: str) -> object:
    return await asyncio.to_thread(post, name, 1)


def describe_failed(failed: list[FailedItem[object]]) -> list[object]:
    return [
        [it.index, it.failure.reason, it.failure.code if isinstance(it.failure, Declined) else None] for it in failed
    ]


@flows.workflow(expose=True, signals=[note])
async def hold(flow, person: Person) -> Person:
    await flow.signal(note)
    return person


shared_waits = contextvars.ContextVar("shared waits")


def build_chain(flow, input, steps, attempts):
    chain = flow.chain(input, retry=attempts and Retry(attempts, first_pause=0.001))
    for name, key, undo in steps:
        chain = chain.step(step(name), key=key, undo=undo and step(undo))
    return chain


def wait_of(flow, operation):
    """The flow's own waits and asyncio's combinators, with no code between them that would take their results."""
    match operation:
        case ["chain", *details]:
            return build_chain(flow, *details)
        case ["signal"]:
            return flow.signal(note)
        case ["shared", number]:
            return shared_waits.get()[number]
        case ["join", *parts]:
            return asyncio.gather(*(wait_of(flow, it) for it in parts))
        case ["limit", part]:
            return asyncio.wait_for(wait_of(flow, part), 1)
        case ["traced", part]:
            task = asyncio.ensure_future(wait_of(flow, part))
            task.add_done_callback(id)
            return task
    return run(flow, operation)


async def read(flow, wait):
    try:
        flow.publish(progress, await wait)
    except TimeoutError:
        raise Failure("timed out") from None


async def run(flow, operation):
    match operation:
        case ["share", *waits]:
            shared_waits.set([asyncio.ensure_future(wait_of(flow, it)) for it in waits])
            return None
        case ["read", wait]:
            return await read(flow, wait_of(flow, wait))
        case ["first", *waits]:
            tasks = [asyncio.ensure_future(wait_of(flow, it)) for it in waits]
            winners, losers = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for loser in losers:
                loser.cancel()
            return flow.publish(progress, [it.result() for it in winners if not (it.cancelled() or it.exception())])
        case ["quote", value]:
            return value
        case ["seq", *operations]:
            return [await run(flow, it) for it in operations]
        case ["all", *operations]:
            return await asyncio.gather(*(run(flow, it) for it in operations))
        case ["race", *sides]:
            tasks = [asyncio.create_task(run(flow, it)) for it in sides]
            _, losers = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for loser in losers:
                loser.cancel()
            return next(it for it in tasks if it not in losers).result()
        case ["timeout", milliseconds, work]:
            try:
                async with asyncio.timeout(milliseconds / 1000):
                    return await run(flow, work)
            except TimeoutError:
                return "timed out"
        case ["abandon", abandoned, awaited]:
            asyncio.create_task(run(flow, abandoned))  # noqa: RUF006
            return await run(flow, awaited)
        case ["chain", *details]:
            return await build_chain(flow, *details)
        case ["step", which, name, amount]:
            return await flow.step(PLAIN_STEPS[which], name, amount)
        case ["function", which, name, amount]:
            return await PLAIN_STEPS[which](name, amount=amount)
        case ["map", what, items, concurrency]:
            return describe_failed(
                await flow.map(post_one if what == "step" else script, items, concurrency=concurrency)
            )
        case ["count", prefix, count, concurrency]:
            keys_in_turn = itertools.cycle(f"{prefix}-{number}" for number in range(3))
            work = flow.map(step("store/add"), [1] * count, key=lambda _: next(keys_in_turn), concurrency=concurrency)
            return describe_failed(await work)
        case ["unless-late", work]:
            with contextlib.suppress(TimeoutError):
                return await run(flow, work)
            return "late"
        case ["unless-declined", work]:
            try:
                return await run(flow, work)
            except Declined as declined:
                return {"declined": declined.code}
        case ["undo", name, key, input]:
            return flow.undo_with(step(name), input, key=key)
        case ["compensate"]:
            return await flow.compensate()
        case ["fail", reason]:
            raise Failure(reason)
        case ["catch", work]:
            try:
                return await run(flow, work)
            except Failure as failure:
                return {"kind": failure.kind, "reason": failure.reason, "in_doubt": failure.in_doubt}
        case ["sleep", milliseconds]:
            return await flow.sleep(milliseconds / 1000)
        case ["signal"]:
            return await flow.signal(note)
        case ["child", id, input]:
            return await flow.child(script, input, id=id)
        case ["join-child", id, input]:
            return await flow.child(script, input, id=id, join=True)
        case ["spawn", id, input]:
            return await flow.spawn(script, input, id=id)
        case ["send-signal", id, value]:
            return await flow.send_signal(script, note, value, id=id)
        case ["publish", value]:
            return flow.publish(progress, value)
        case ["permit", key, work]:
            async with flow.acquire(keys, key=key):
                return await run(flow, work)
        case ["insist", name, key]:
            return await flow.call(step(name), key, key=key, retry=Retry(None, 0.001, 0.001))
        case ["continue-as", input]:
            return await flow.continue_as(input)
        case ["shielded", work]:
            return await run(flow.shielded(), work)
        case ["accounted-for", work]:
            return await run(flow.accounted_for(), work)
        case ["emit", value]:
            return flow.emit(lines, value)
        case ["recite", name]:
            return await recite(name)
        case ["answer"]:
            return await answer(flow)
        case ["block-host"]:
            asked = await flow.question(block)
            return asked.reply(asked.value.address)
        case ["label", name, value]:
            return flow.label(name, value)
        case ["id"]:
            return flow.id
        case ["now"]:
            return round(flow.now().timestamp() * 1000)
        case ["random"]:
            return flow.random()
        case ["tell", key, work]:
            return await flow.call(step("store/ask"), await run(flow, work), key=key)
        case ["patched", new, old]:
            return await run(flow, new if flow.patched("change") else old)
        case ["was-patched", new, old]:
            return await run(flow, new if flow.was_patched("change") else old)
        case ["retire-patch", new]:
            flow.retire_patch("change")
            return await run(flow, new)
        case ["by-build", scripts]:
            return await run(flow, scripts[BUILD])
        case ["fail-in-task"]:
            return await fail_in_task()
        case ["persist", work]:
            while True:
                with contextlib.suppress(BaseException):
                    return await run(flow, work)
        case ["stray"]:
            return await asyncio.Event().wait()
    return misbehave(operation[0])


def describe(status):
    return dataclasses.asdict(status) | {"leftovers": status.leftovers or ""}


def describe_schedule(schedule):
    facts = {name: getattr(schedule, name) for name in ("paused", "recent_runs", "runs_started")}
    return facts | {"next_times": [it.isoformat()[:19] for it in schedule.next_times]}


def make(client, method, name, id, rest):
    service, short_name = name.split("/")
    workflow = Service.elsewhere(service).workflow(short_name)
    match method:
        case "run" | "result" | "cancel":
            return getattr(client, method)(workflow, *rest, id=id)
        case "run-all" | "await-all":
            return asyncio.run(outcomes_of(workflow, id, *rest, starts=method == "run-all"))
        case "start" | "status":
            return describe(getattr(client, method)(workflow, *rest, id=id))
        case "signal":
            return client.signal(workflow, note, rest[1], id=id, signal_id=rest[0])
        case "signal-with-start":
            return client.signal_with_start(workflow, rest[0], note, rest[2], id=id, signal_id=rest[1])
        case "ask" | "ask-to-block":
            question = do if method == "ask" else Question("block", object, str)
            try:
                return "replied", client.ask(workflow, question, rest[1], id=id, question_id=rest[0])
            except NoReply as error:
                return error.state, None if error.state == "ended" else error.reason
        case "follow":
            events = itertools.islice(client.follow(workflow, lines, id=id, after=rest[0]), rest[1])
            return [[it.id, it.kind, it.first or it.value] for it in events]
        case "stream-token":
            return client.stream_token(workflow, id=id, lifetime=rest[0])
        case "view":
            return client.view(workflow, progress, id=id)
        case "put-schedule":
            input, cron, zone, overlap = rest
            return describe_schedule(
                client.put_schedule(workflow, input, id=id, cron=cron, time_zone=zone, overlap=overlap)
            )
        case "schedule" | "pause-schedule" | "resume-schedule":
            return describe_schedule(getattr(client, method.replace("-", "_"))(workflow, id=id))
        case "trigger-schedule":
            return client.trigger_schedule(workflow, id=id, trigger_id=rest[0])
        case "delete-schedule":
            return client.delete_schedule(workflow, id=id)
        case "schedules":
            return [it.id for it in client.schedules()]
        case "query":
            return client.query(step(name), key=id)
        case "history":
            with operator() as privileged:
                return describe_history(privileged.history(workflow, id=id))
        case "retry" | "settle" | "fork" | "repair-all" | "values":
            with operator() as privileged:
                return repair(privileged, method, workflow, id, rest)
        case "runs":
            with operator() as privileged:
                return [run.id for run in privileged.runs(workflow=workflow, labels={rest[0]: id})]
    raise ValueError(f"there is no request `{method}`")


def repair(client, method, workflow, id, rest):
    match [method, *rest]:
        case ["retry"]:
            return client.retry(workflow, id=id).outcome
        case ["settle", settlement]:
            return client.settle(workflow, Settle(**settlement), id=id).outcome
        case ["fork", options]:
            return client.fork(workflow, Fork(**options), id=id)
        case ["repair-all", [word, *details]]:
            order = {"settle": Settle, "fork": Fork}[word](**details[0]) if details else word
            return [[it.id, it.outcome, it.fork] for it in client.repair_all(order, labels={"batch": id})]
    return [[it.key, it.input, it.result] for it in client.history(workflow, id=id, values=True).steps]


async def outcomes_of(workflow, prefix, count, input, *, starts):
    async def outcome_of(id):
        try:
            return await (client.run(workflow, input, id=id) if starts else client.result(workflow, id=id))
        except NotFound:
            return "NotFound"

    async with AsyncClient(patience=int(sys.argv[2])) as client:
        return await asyncio.gather(*(outcome_of(f"{prefix}\u2028{number}") for number in range(count)))


def operator():
    return Client(Cluster.load(os.environ["TIDEWATER_CLUSTER"], as_operator=True))


def describe_history(history):
    return {
        "status": history.run.status,
        "labels": history.run.labels,
        "input": history.input,
        "output": history.output,
        "steps": [[it.name, it.outcome, it.attempts, it.error, it.last_call_error] for it in history.steps],
        "events": [it.kind for it in history.events],
    }


def obey(patience):
    with Client(patience=patience) as client:
        for line in sys.stdin:
            try:
                answer = "ok", make(client, *json.loads(line))
            except RunFailed as error:
                answer = "RunFailed", describe(error.status)
            except ClientError as error:
                answer = type(error).__name__, str(error)
            print(json.dumps(answer), flush=True)


if sys.argv[1] == "client":
    obey(int(sys.argv[2]))
else:
    parser = argparse.ArgumentParser()
    parser.add_argument("--longest-block", type=int)
    parser.add_argument("services", nargs="+")
    options = parser.parse_args(sys.argv[2:])
    chosen = [it for it in (flows, store, bank, late) if it.name in options.services]
    serve(*chosen, longest_block=options.longest_block)
