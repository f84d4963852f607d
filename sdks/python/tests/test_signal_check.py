import datetime

from stand_in import connected

from tidewater import Flow, Service, Signal


def taking(kind: object) -> Service:
    service = Service("s")

    @service.workflow(signals=[Signal("due", kind)])
    async def order(_: Flow) -> None: ...

    return service


async def verdict(schema: object, value: object) -> object:
    async with connected(taking(datetime.date)) as link:
        asked = ["order", "due", schema, value]
        kind, _, why = await link.ask(1, ["step", "s/tidewater.check-signal", "k", None, {}, asked])
    assert kind == "done"
    return why


async def test_a_worker_says_why_it_cannot_read_a_signal() -> None:
    assert "a date" in str(await verdict({"type": "string"}, "31/12/2027"))
    assert await verdict({"type": "string"}, "2027-12-31") is None


async def test_a_worker_does_not_refuse_a_signal_that_may_be_meant_for_another_build() -> None:
    assert await verdict({"type": "integer"}, 7) is None


def test_a_signal_whose_schema_says_all_is_not_checked() -> None:
    assert not taking(str)._describe()["handlers"]
