import asyncio
import collections
import time
from dataclasses import dataclass, field

from stand_in import Link, connected, node, running, start

from tidewater import Flow, Service, State

step = Service.elsewhere("other").step("step")

PAGES = 5000
QUICK = start("s/quick")


@dataclass
class Replays:
    """While a workflow is in `slow`, each of its activations outlasts a slice, so that it outlasts the test."""

    slow: set[str] = field(default_factory=lambda: {"one", "other"})
    pages: collections.Counter[str] = field(default_factory=collections.Counter)

    def service(self) -> Service:
        service = Service("s")

        @service.workflow(name="long")
        async def long(flow: Flow, name: str) -> None:
            for _ in range(PAGES):
                await flow.call(step, key="k")
                self.pages[name] += 1
                if name in self.slow:
                    time.sleep(0.025)

        row = service.value("row", int)

        @service.handler(name="read")
        async def read(state: State) -> None:
            await state.get(row)

        @service.workflow(name="quick")
        async def quick(flow: Flow) -> None:
            pass

        return service


def replay(name: str) -> list[object]:
    return start("s/long", *([page + 1, True, None] for page in range(PAGES)), input=name)


async def let_turns_pass(link: Link) -> None:
    for number in range(5):
        await link.ask(0, ["ping", number])


async def test_other_work_goes_on_only_between_the_turns_of_a_lone_replay() -> None:
    replays = Replays()
    async with connected(replays.service()) as link:
        assert await link.ask(1, ["alone", replay("one")]) == ["begun"]
        assert await link.ask(2, QUICK) == ["busy"]
        assert await link.ask(1, ["pause"]) == ["paused"]
        pages = replays.pages["one"]
        assert (await link.ask(2, QUICK))[0] == "decision"
        assert await link.ask(3, ["alone", QUICK]) == ["busy"]
        await let_turns_pass(link)
        assert replays.pages["one"] == pages

        assert await link.ask(1, ["resume"]) == ["begun"]
        assert await link.ask(2, QUICK) == ["busy"]
        replays.slow.clear()
        kind, commands = await link.next(1)
        assert (kind, len(commands), replays.pages["one"]) == ("decision", PAGES + 1, PAGES)
        link.send(1, ["pause"])
        assert (await link.ask(2, QUICK))[0] == "decision"


async def test_a_lone_replay_goes_on_beside_other_replays() -> None:
    replays = Replays()
    async with connected(replays.service()) as link:
        assert await link.ask(1, ["alone", replay("one")]) == ["begun"]
        assert await link.ask(1, ["pause"]) == ["paused"]
        link.send(2, replay("other"))
        assert await link.ask(1, ["resume"]) == ["paused"]
        link.send(1, ["pause"])
        assert (await link.ask(3, QUICK))[0] == "decision"
        pages = replays.pages["one"]
        await let_turns_pass(link)
        assert replays.pages["one"] > pages
        replays.slow.clear()


async def test_a_lone_replay_does_not_wait_for_what_began_between_its_turns() -> None:
    replays = Replays()
    async with connected(replays.service()) as link:
        assert await link.ask(1, ["alone", replay("one")]) == ["begun"]
        assert await link.ask(1, ["pause"]) == ["paused"]
        assert (await link.ask(2, ["step", "s/read", "k", "r/1", {}, None]))[0] == "read"
        await let_turns_pass(link)
        link.send(1, ["resume"])
        assert await link.ask(3, QUICK) == ["busy"]
        assert await link.ask(1, ["pause"]) == ["paused"]
        assert (await link.ask(3, QUICK))[0] == "decision"
        await let_turns_pass(link)
        replays.slow.clear()
        assert (await link.ask(1, ["resume"]))[0] == "decision"


async def test_replays_end_with_their_connection() -> None:
    replays = Replays()
    async with node() as stand_in, running(replays.service(), cluster=stand_in.cluster()):
        link = await stand_in.endpoint()
        link.send(1, replay("one"))
        while not replays.pages["one"]:
            await asyncio.sleep(0.01)
        link.writer.transport.abort()

        link = await (await stand_in.accept()).welcome()
        pages = replays.pages["one"]
        await let_turns_pass(link)
        assert replays.pages["one"] == pages


async def test_a_paused_replay_ends_with_its_connection() -> None:
    async with node() as stand_in, running(Replays().service(), cluster=stand_in.cluster()):
        link = await stand_in.endpoint()
        assert await link.ask(1, ["alone", replay("one")]) == ["begun"]
        assert await link.ask(1, ["pause"]) == ["paused"]
        await let_turns_pass(link)
        link.writer.transport.abort()

        link = await (await stand_in.accept()).welcome()
        assert await link.ask(1, ["alone", QUICK]) == ["begun"]
