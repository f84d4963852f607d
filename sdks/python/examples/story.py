"""A model's words reach a reader as they come. `python story.py` starts a cluster, and follows one story in it."""

import asyncio
import itertools

from tidewater import Flow, Service, Stream, current_call
from tidewater.testing import TemporaryCluster

writer = Service("writer")
words = Stream("words", str)
tries = itertools.count(1)


@writer.step
async def compose(hero: str) -> str:
    """Stands for a model's streaming API, which breaks off in its first try."""
    story, is_first = f"Once {hero} sailed out with the tide.", next(tries) == 1
    for number, word in enumerate(story.split()):
        if is_first and number == 3:
            raise ConnectionError("the model has hung up")
        current_call().emit(words, word)
        await asyncio.sleep(0.1)
    return story


@writer.workflow(expose=True, streams=[words])
async def tell(flow: Flow, hero: str) -> str:
    story = await compose(hero)
    flow.emit(words, "(The end.)")
    return story


def main() -> None:
    with TemporaryCluster(writer, flush_ms=8) as cluster:
        cluster.client.start(tell, "Ada", id="story-1")
        for event in cluster.client.follow(tell, words, id="story-1"):
            if event.kind == "abort":
                print("... that try has failed, so forget its words.")
            else:
                print(event.value, end=" ", flush=True)
        print()


if __name__ == "__main__":
    main()
