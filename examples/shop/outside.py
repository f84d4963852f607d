"""The shop's database, and stand-ins for its payment gateway and its mailer. Nothing here knows of Tidewater."""

import os
import sqlite3
from contextlib import closing

SCHEMA = """
CREATE TABLE IF NOT EXISTS orders (id TEXT PRIMARY KEY, customer TEXT, cents INTEGER, status TEXT);
CREATE TABLE IF NOT EXISTS refunds (key TEXT PRIMARY KEY, order_id TEXT, cents INTEGER);
CREATE TABLE IF NOT EXISTS gateway (key TEXT PRIMARY KEY, subject TEXT, cents INTEGER);
"""


def execute(statement: str, *values: object) -> list[tuple[object, ...]]:
    with closing(sqlite3.connect(os.environ.get("SHOP_DATABASE", "shop.db"))) as database, database:
        database.executescript(SCHEMA)
        return database.execute(statement, values).fetchall()


def total(query: str, *values: object) -> int:
    found = execute(query, *values)[0][0]
    return found if isinstance(found, int) else 0


def charge(customer: str, cents: int, *, key: str) -> str | None:
    """Gives the code of a refusal, if there is one. Like a real gateway, it drops a repeat of a key."""
    if customer == "mallory":
        return "stolen-card"
    execute("INSERT OR IGNORE INTO gateway VALUES (?, ?, ?)", key, customer, cents)
    return None


def refund(order_id: str, cents: int, *, key: str) -> None:
    execute("INSERT OR IGNORE INTO gateway VALUES (?, ?, ?)", key, order_id, -cents)


def mail(customer: str, text: str) -> None:
    print(f"To {customer}: {text}", flush=True)
