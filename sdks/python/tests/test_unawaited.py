import asyncio

import pytest
from test_workflows import decide, step

from tidewater import Service, Signal

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
child = Service.elsewhere("other").workflow("child")


async def forgets_call(flow):
    flow.call(
        step,
        key="k",
    )


async def forgets_chain(flow):
    flow.chain(1).step(step, key="k").step(step, key="k")


async def forgets_longer_chain(flow):
    chain = flow.chain(1).step(step, key="k")
    chain.step(step, key="k")
    await chain


async def forgets_child(flow):
    flow.spawn(child, id="c")


async def forgets_sleep(flow):
    asyncio.sleep(60)


async def forgets_function(flow):
    forgets_child(flow)


async def branches_on_call(flow):
    if flow.call(step, key="k"):
        return "approved"


async def compares_call(flow):
    return flow.call(step, key="k") != "declined"


async def branches_on_variable(flow):
    is_approved = flow.child(child, id="c")
    if is_approved:
        return f"approved: {is_approved}"


async def compares_variable(flow):
    answer = flow.chain(1).step(step, key="k")
    return answer != "declined"


MISTAKES = [it for name, it in globals().items() if name.startswith(("forgets_", "branches_", "compares_"))]


@pytest.mark.parametrize("code", MISTAKES)
async def test_a_call_that_is_thrown_away_where_it_is_made_pauses_the_run(code):
    kind, why = await decide(code)
    assert (kind, "lacks an `await` in line" in why) == ("unfit", True)


async def test_a_journal_that_is_past_a_forgotten_await_is_replayed():
    async def code(flow):
        flow.call(step, key="k")
        await flow.sleep(1)

    named = ["patch", "tidewater.unsent other/step", False]
    assert (await decide(code, [1, True, None]))[1][-1] == [named, ["return", None]]


async def test_code_may_build_calls_that_it_does_not_need():
    async def code(flow):
        spare = [flow.call(step, key="k"), flow.chain(1).step(step, key="k")]
        spare.pop()
        spare.clear()
        for _ in [flow.call(step, key="a"), flow.call(step, key="b")]:
            break
        return await {"a": flow.call(step, key="a"), "b": flow.call(step, key="b")}["b"]

    assert await decide(code) == ["decision", [[["chain", 1, 0, None, [["other/step", "b", None]], None]]]]


async def test_a_call_that_is_kept_and_never_awaited_leaves_a_trace():
    async def code(flow):
        _receipt = flow.call(step, key="k")

    assert await decide(code) != ["decision", [[["return", None]]]]


async def test_code_may_test_a_variable_that_it_may_also_await_or_pass_on():
    async def code(flow):
        spare = flow.call(step, key="a")
        if not spare:
            await spare
        chain = flow.chain(None).step(step, key="b")
        enclosed = chain.run()
        return await (lambda: enclosed)()

    assert await decide(code) == ["decision", [[["chain", 1, 0, None, [["other/step", "b", None]], None]]]]


async def test_a_call_that_is_put_in_a_list_and_never_awaited_leaves_a_trace():
    async def code(flow):
        _receipts = [flow.call(step, key="k")]

    assert await decide(code) != ["decision", [[["return", None]]]]


async def test_a_run_that_returns_names_each_kind_of_work_that_it_never_awaited():
    async def code(flow):
        _calls = [flow.call(step, key=key) for key in "ab"]
        _others = [flow.spawn(child, id="c"), flow.send_signal(child, Signal("go", int), 1, id="c")]

    patches = [["patch", f"tidewater.unsent {name}", False] for name in ("other/step", "other/child", "go")]
    assert await decide(code) == ["decision", [[*patches, ["return", None]]]]


async def test_a_chain_that_is_made_longer_or_awaited_is_not_named():
    async def code(flow):
        chains = [flow.chain(1).step(step, key="a")]
        await chains[0].step(step, key="b")

    assert (await decide(code, [1, True, None]))[1][-1] == [["return", None]]


async def test_a_coroutine_that_is_put_in_a_list_and_never_awaited_leaves_a_trace():
    async def code(flow):
        _tasks = [forgets_call(flow)]

    assert await decide(code) != ["decision", [[["return", None]]]]
