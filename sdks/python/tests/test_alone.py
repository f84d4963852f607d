from stand_in import node, running, start

from tidewater import Flow, Service


async def test_the_reply_to_a_lone_request_is_written_before_other_code_runs() -> None:
    service, unwritten = Service("s"), list[bytes]()

    @service.workflow(name="sound")
    async def sound(flow: Flow) -> None:
        pass

    @service.workflow(name="next")
    async def next_one(flow: Flow) -> None:
        unwritten.extend(connection._out)

    async with node() as stand_in, running(service, cluster=stand_in.cluster()) as (worker, _):
        link = await stand_in.endpoint()
        await link.ask(0, ["ping", 1])
        [connection] = [it for it in worker._connections if it._endpoint]
        connection.receive(1, ["alone", start("s/sound")])
        # As if the socket had been found readable at the start of the turn in which the lone request ends.
        connection.loop.call_soon(connection.receive, 2, start("s/next"))
        assert [(await link.next(id))[0] for id in (1, 1, 2)] == ["begun", "decision", "decision"]

    assert unwritten == []
