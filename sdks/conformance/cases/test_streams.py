"""Workflows and their calls write to streams, which clients follow by pages and by Server-Sent Events."""

import contextlib
import json
from collections.abc import Iterator

import httpx
import pytest

from harness.app import App, Run
from harness.programs import ClientError
from harness.scripts import SIGNAL, seq
from harness.waiting import PATIENCE_SECONDS, eventually

FLAGS = {"--election-ms": "1000"}

Event = dict[str, str]


def emit(value: object) -> list[object]:
    return ["emit", value]


def follow(run: Run, after: str = "0", most: int | None = None) -> list[list[object]]:
    return run.request("follow", after, most)


def words(events: list[list[object]]) -> list[object]:
    """An abort is given with the item that it names."""
    values = {id: value for id, _, value in events}
    return [value if kind == "item" else f"{kind} from {values[value]}" for _, kind, value in events]


def url_of(app: App, run: Run, ingress: int = 0) -> str:
    return f"{app.cluster.listed['ingress'][ingress]}/v1/workflows/flows/script/{run.id}"


def status_of(url: str, token: str, **options: object) -> int:
    with httpx.stream("GET", url, params={"token": token}, trust_env=False, **options) as response:
        return response.status_code


@contextlib.contextmanager
def listening(url: str, last_id: str = "", **parameters: str) -> Iterator[Iterator[Event]]:
    """Gives the fields of each Server-Sent Event that has data."""

    def parse(lines: Iterator[str]) -> Iterator[Event]:
        while block := list(iter(lines.__next__, "")):
            if "data" in (event := dict(line.split(": ", 1) for line in block if line != ":")):
                yield event

    options = {"params": parameters, "headers": {"Last-Event-ID": last_id}, "timeout": PATIENCE_SECONDS}
    with httpx.stream("GET", f"{url}/streams/lines", trust_env=False, **options) as response:
        assert (response.status_code, response.headers["content-type"]) == (200, "text/event-stream")
        yield parse(response.iter_lines())


def test_items_come_in_order_while_the_run_goes_on_and_stay_after_its_end(app: App, key: str) -> None:
    app.outside.answer("line", key, "b", None, 2**62 + 1, "end")
    run = app.start(seq(emit("a"), ["recite", key], emit({"c": "\n"}), SIGNAL, ["continue-as", emit("d")]))
    early = follow(run, most=5)
    assert words(early) == ["a", "b", None, 2**62 + 1, {"c": "\n"}]
    run.signal()
    assert words(late := follow(run, after=early[-1][0])) == ["d"]
    assert follow(run) == early + late
    with pytest.raises(ClientError, match="NotFound"):
        follow(Run(app, app.name()))


def test_an_item_reaches_its_reader_while_the_call_is_still_under_way(app: App, key: str) -> None:
    run = app.start(seq(["recite", key], emit("after")))
    app.outside.answer("line", key, "first", "more")
    assert words(follow(run, most=2)) == ["first", "more"]
    app.outside.answer("line", key, "end")
    assert words(follow(run))[-2:] == ["more", "after"]


def test_a_call_that_is_tried_again_aborts_its_items(app: App, key: str) -> None:
    app.outside.answer("line", key, "a", "b", "broken", "c", "end")
    assert words(follow(app.start(["recite", key]))) == ["a", "b", "abort from a", "c"]


def test_a_call_whose_worker_is_killed_aborts_its_items_and_a_new_build_emits_nothing_twice(app: App, key: str) -> None:
    app.outside.answer("line", key, "old")
    run = app.start(seq(["by-build", {"old": emit("a"), "new": emit("A")}], ["recite", key], emit("z")))
    follow(run, most=2)
    app.kill_workers()
    app.outside.answer("line", key, "end")
    app.start_worker("new")
    read = words(follow(run))
    assert (read[0], set(read[1:-2]), read[-2:]) == ("a", {"old"}, ["abort from old", "z"])


def test_a_cancelled_run_keeps_its_items_and_a_races_loser_emits_none(app: App) -> None:
    run = app.start(seq(["timeout", 1, seq(SIGNAL, emit("lost"))], emit("a"), SIGNAL, emit("never")))
    follow(run, most=1)
    with listening(url_of(app, run), token=run.request("stream-token", 600)) as events:
        run.cancel()
        assert [it["data"] for it in events] == ['"a"', '{"succeeded":false}']


def test_events_resume_at_another_ingress_after_every_node_has_died(app: App) -> None:
    run = app.start(seq(emit(1), emit(2), SIGNAL, emit(3)))
    token = run.request("stream-token", 600)
    with listening(url_of(app, run), token=token) as events:
        first = next(events)
    app.cluster.crash()
    run.signal()
    run.output()
    with listening(url_of(app, run, 1), first["id"], token=token) as events:
        *items, end = events
    assert ([it["data"] for it in (first, *items)], end["event"]) == (["1", "2", "3"], "end")
    assert status_of(f"{url_of(app, run, 2)}/streams/lines", token, headers={"Last-Event-ID": end["id"]}) == 204


def test_each_tentative_item_is_followed_by_its_durable_self(app: App) -> None:
    run = app.start(seq(SIGNAL, *map(emit, range(50)), SIGNAL))
    with listening(url_of(app, run), token=run.request("stream-token", 600), tentative="true") as events:
        run.signal()
        durable, tentative = [], []
        while len(durable) < 50:
            event = next(events)
            (tentative if event.get("event") == "tentative" else durable).append(json.loads(event["data"]))
    assert durable == list(range(50))
    assert tentative == sorted(set(tentative) & set(durable))


def test_a_stream_token_reaches_only_its_own_runs_streams_and_expires(app: App) -> None:
    run, other = app.start(emit(1)), app.start(emit(2))
    token, url = run.request("stream-token", 600), url_of(app, run)
    assert [status_of(f"{url}/streams/lines{route}", token) for route in ("", "/page")] == [200, 200]
    assert status_of(f"{url_of(app, other)}/streams/lines", token) == 401
    issuer, expires, mac = token.split(".")
    assert {status_of(f"{url}/streams/lines", it) for it in ("", f"{issuer}.{int(expires) + 1}.{mac}")} == {401}
    as_bearer = {"Authorization": f"Bearer {token}"}
    routes = "", "/stream-token", "/streams/lines"
    assert {httpx.get(url + it, headers=as_bearer, trust_env=False).status_code for it in routes} == {401}
    assert status_of(f"{url}/streams/lines", token, headers={"Last-Event-ID": "x"}) == 400
    brief = run.request("stream-token", 1)
    eventually(lambda: status_of(f"{url}/streams/lines", brief) == 401)


def test_a_reader_that_stops_reading_holds_up_neither_the_writer_nor_another_reader(app: App, key: str) -> None:
    line = "x" * 100_000
    app.outside.answer("line", key, *[line] * 150, "end")
    run = app.start(seq(SIGNAL, ["recite", key]))
    with listening(url_of(app, run), token=run.request("stream-token", 600)) as stalled:
        run.signal()
        assert words(follow(run)) == [line] * 150
        assert [json.loads(it["data"]) for it in stalled] == [line] * 150 + [{"succeeded": True}]
