"""A first service and workflow: greet a visitor, and count their visits."""

from tidewater import Flow, Service, State, serve

guestbook = Service("guestbook")
visits = guestbook.value("visits", int)  # one for each key


@guestbook.handler
async def visit(state: State) -> int:
    count = (await state.get(visits) or 0) + 1
    state.set(visits, count)
    return count


@guestbook.workflow(expose=True)
async def greet(flow: Flow, name: str) -> str:
    count = await flow.call(visit, key=name)
    return f"Hello, {name}! This is visit {count}."


if __name__ == "__main__":
    serve(guestbook)
