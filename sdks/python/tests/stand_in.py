"""A node's end of the worker protocol, on loopback, for tests to script."""

import asyncio
import contextlib
import json
import struct
from collections import defaultdict, deque

from tidewater import Cluster, Worker

PATIENCE = 60


class Link:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer
        self.unread = defaultdict(deque)
        self.hello = self.manifest = None

    def send(self, id, message):
        self.send_text(id, json.dumps(message))

    def send_text(self, id, text):
        body = text.encode()
        self.writer.write(struct.pack("<II", len(body), id) + body)

    async def next(self, id):
        while not self.unread[id]:
            length, other = struct.unpack("<II", await self.reader.readexactly(8))
            self.unread[other].append(json.loads(await self.reader.readexactly(length)))
        return self.unread[id].popleft()

    async def ask(self, id, message):
        self.send(id, message)
        return await self.next(id)

    async def welcome(self):
        kind, self.manifest = await self.ask(0, ["welcome", {"version": 1}])
        assert kind == "manifest"
        return self

    async def closed(self):
        with contextlib.suppress(ConnectionError):
            assert await self.reader.read() == b""


class Node:
    async def start(self, tls=None):
        self.links, self.arrivals = [], asyncio.Queue()
        self.server = await asyncio.start_server(self.greet, "127.0.0.1", 0, ssl=tls)
        self.address = f"127.0.0.1:{self.server.sockets[0].getsockname()[1]}"
        return self

    def greet(self, reader, writer):
        self.links.append(Link(reader, writer))
        self.arrivals.put_nowait(self.links[-1])

    async def accept(self):
        link = await self.arrivals.get()
        kind, link.hello = await link.next(0)
        assert kind == "hello"
        return link

    async def endpoint(self):
        """Welcomes a worker's seed connection, lists this node, and welcomes the connection that follows."""
        seed = await (await self.accept()).welcome()
        assert seed.hello["endpoint"] is None
        seed.send(0, ["endpoints", [{"name": "m0/0", "address": self.address}]])
        link = await (await self.accept()).welcome()
        assert link.hello["endpoint"] == "m0/0"
        return link

    async def close(self):
        self.server.close()
        for link in self.links:
            link.writer.transport.abort()
        await asyncio.sleep(0)

    def cluster(self, **more):
        return Cluster(worker_addresses=[self.address], worker_token="the-token", **more)


@contextlib.asynccontextmanager
async def node(tls=None):
    started = await Node().start(tls)
    try:
        async with asyncio.timeout(PATIENCE):
            yield started
    finally:
        await started.close()


@contextlib.asynccontextmanager
async def running(*services, **options):
    worker = Worker(*services, **options)
    task = asyncio.create_task(worker.run())
    try:
        yield worker, task
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


@contextlib.asynccontextmanager
async def connected(*services, **options):
    async with node() as stand_in, running(*services, cluster=stand_in.cluster(), **options):
        yield await stand_in.endpoint()


def start(name, *results, input=None):
    """A `start` with one activation for each result."""
    activations = [[1000, False, []], *([1000, False, [result]] for result in results)]
    return ["start", name, "w", "0" * 32, input, [], activations]
