"""Scores product reviews with a slow model server, and writes each to PostgreSQL exactly once."""

import asyncio
import os
from dataclasses import dataclass

import httpx
from psycopg_pool import AsyncConnectionPool
from tidewater import Call, Failure, Flow, Service, State, serve

reviews = Service("reviews")

model = httpx.AsyncClient(base_url=os.environ["MODEL_URL"], timeout=20, trust_env=False)
# Hundreds of requests that wait inside httpx's pool would take the worker's whole core.
model_places = asyncio.Semaphore(100)
database = AsyncConnectionPool(
    os.environ["DATABASE_URL"],
    # A frozen worker's transaction would otherwise keep its locks for hours.
    kwargs={"options": "-c idle_in_transaction_session_timeout=10s"},
    open=False,
    check=AsyncConnectionPool.check_connection,
)


@dataclass
class Review:
    product: str
    body: str


@dataclass
class Scored(Review):
    score: int


@dataclass
class Published:
    number: int
    score: int


@reviews.handler(reads_outside=True)
async def score(state: State, review: Review) -> Scored:
    """Asking the model changes nothing, so it need not wait for the disk, and a crash may repeat it."""
    async with model_places:
        response = await model.post("/score", json={"text": review.body})
    verdict = response.raise_for_status().json()
    if verdict["is_spam"]:
        raise Failure("spam")
    return Scored(review.product, review.body, verdict["score"])


async def insert(review: Scored, call: Call) -> Published:
    """Runs until it answers. The key commits together with the writes, so a repeat finds it and writes nothing."""
    values = {"key": call.idempotency_key, **vars(review)}
    await database.open()
    async with database.connection() as transaction:
        inserted = await transaction.execute(
            """INSERT INTO reviews (idempotency_key, product, body, score)
               VALUES (%(key)s, %(product)s, %(body)s, %(score)s) ON CONFLICT (idempotency_key) DO NOTHING""",
            values,
        )
        if inserted.rowcount:
            await transaction.execute(
                """INSERT INTO ratings VALUES (%(product)s, 1, %(score)s) ON CONFLICT (product)
                   DO UPDATE SET reviews = ratings.reviews + 1, total_score = ratings.total_score + %(score)s""",
                values,
            )
        found = await transaction.execute("SELECT number, score FROM reviews WHERE idempotency_key = %(key)s", values)
        [row] = await found.fetchall()
    return Published(*row)


publish = reviews.idempotent("publish", call=insert, small_results=True)


@reviews.workflow(expose=True)
async def submit(flow: Flow, review: Review) -> Published:
    # PostgreSQL would refuse these at every attempt.
    if not 0 < len(review.product) <= 200 or "\0" in review.product + review.body:
        raise Failure("a product's name has 1 to 200 characters, and no text may have a NUL")
    return await flow.chain(review).step(score, key=flow.id).step(publish, key=flow.id)


if __name__ == "__main__":
    serve(reviews)
