"""Signals that are acknowledged while no worker runs fill the journal, and end a workflow that continues after every signal.

They are fewer than 1,000, and each is under 64 KiB. In the control the worker stays.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import lab
from tidewater import Client, ClientError, Flow, Service, Signal, State

archive = Service("archive", shards=1)
document = Signal("document", str)
stored = archive.value("stored", int)


@archive.handler
async def store(state: State, text: str) -> None:
    state.set(stored, (await state.get(stored) or 0) + 1)


@archive.handler(query=True)
async def count(state: State) -> int:
    return await state.get(stored) or 0


@archive.workflow(expose=True, signals=[document])
async def mailbox(flow: Flow) -> None:
    await flow.call(store, await flow.signal(document), key=flow.id)
    await flow.continue_as()


def case(it):
    sender = Client(it.folder, patience=8)

    def send(most):
        sent = 0
        with contextlib.suppress(ClientError):
            while sent < most and sender.signal(mailbox, document, "x" * 50_000, id="1") == "durable":
                sent += 1
        return sent

    it.client.start(mailbox, id="1")
    if not lab.CONTROL and not lab.flag("burst"):
        it.stop_workers()
    senders = 20 if lab.flag("burst") and not lab.CONTROL else 1
    with ThreadPoolExecutor(senders) as threads:
        acknowledged = sum(threads.map(send, [600 // senders] * senders))
    if not it.workers:
        it.start_worker()

    def is_over():
        return it.client.status(mailbox, id="1").state != "running" or it.client.query(count, key="1") >= acknowledged

    lab.until(is_over, "the signals to be read", seconds=300)
    status = it.client.status(mailbox, id="1")
    got = f"{status.state} ({status.reason}), with {it.client.query(count, key='1')} stored and {len(status.unread_signals)} unread"
    return status.state == "running", f"a running workflow, with all {acknowledged} acknowledged signals stored", got


lab.main(case, archive)
