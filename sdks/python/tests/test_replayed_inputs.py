import hashlib

from stand_in import connected, start

from tidewater import Flow, Service

step = Service.elsewhere("other").step("step")
CONTEXT = "é" * 500_000


async def test_a_replay_sends_digests_once_it_has_sent_16_mib_of_inputs_whole() -> None:
    service = Service("s")

    @service.workflow(name="agent")
    async def agent(flow: Flow) -> None:
        for input in [*[CONTEXT] * 17, "short", CONTEXT]:
            await flow.call(step, input, key="k")

    async with connected(service) as link:
        _, decisions = await link.ask(1, start("s/agent", *([number + 1, True, None] for number in range(18))))

    digest = "sha256:" + hashlib.sha256(f'"{CONTEXT}"'.encode()).hexdigest()
    inputs = [command[3] for commands in decisions for command in commands if command[0] == "chain"]
    assert inputs == [*[CONTEXT] * 16, digest, "short", CONTEXT]
