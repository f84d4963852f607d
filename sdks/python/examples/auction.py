"""An auction that answers each bid. `python auction.py` starts a cluster, and bids in it."""

from dataclasses import dataclass

from tidewater import Failure, Flow, NoReply, Question, Service, State
from tidewater.testing import TemporaryCluster

house = Service("house")
credit = house.value("credit", int)  # one for each bidder


@dataclass
class Bid:
    bidder: str
    amount: int


bid = Question("bid", Bid, str)


@house.handler
async def use_credit(state: State, amount: int) -> int:
    left = await state.get(credit)
    left = (1_000 if left is None else left) - amount
    if left < 0:
        raise Failure("that is beyond your credit")
    state.set(credit, left)
    return left


@house.workflow(expose=True, questions=[bid])
async def auction(flow: Flow, price: int) -> str:
    """Sells to the first bidder who offers the price, and can pay it."""
    while True:
        asked = await flow.question(bid)
        if asked.value.amount < price:
            asked.refuse(f"bid at least {price}")
            continue
        try:
            left = await flow.call(use_credit, asked.value.amount, key=asked.value.bidder)
        except Failure as failure:
            asked.refuse(failure)
        else:
            asked.reply(f"sold, and your credit is {left}")
            return asked.value.bidder


def main() -> None:
    with TemporaryCluster(house, flush_ms=8) as cluster:
        cluster.client.start(auction, 300, id="clock")
        bids = [Bid("ada", 200), Bid("bo", 5_000), Bid("cy", 400), Bid("cy", 400), Bid("di", 500)]
        for it in bids:
            try:
                # Cy's second bid has the id of the first, so it gets the same reply, and costs nothing more.
                print(it, cluster.client.ask(auction, bid, it, id="clock", question_id=it.bidder))
            except NoReply as error:
                print(it, error)


if __name__ == "__main__":
    main()
