"""What `runs` tells of a listing that may not be whole."""

import pytest
from test_client import client_of, ingress

from tidewater import Runs


def listing(*marks: dict[str, object]) -> Runs:
    """Each page has one run, and the given marks."""
    run = {"workflow": "shop/order", "id": "a", "state": "running", "status": "running", "reason": None, "rollbacks": 0}
    runs = [run | {"waiting_for": [], "labels": {}, "started_unix_micros": 0, "ended_unix_micros": None}]
    nexts = ["more"] * (len(marks) - 1) + [None]
    pages = [(200, {"workflows": runs, "next": after, **mark}) for after, mark in zip(nexts, marks, strict=True)]
    with ingress(*pages) as (url, _), client_of(url, silence=60, patience=120) as client:
        return client.runs()


def test_a_whole_listing_equals_a_plain_list_and_warns_of_nothing(caplog: pytest.LogCaptureFixture) -> None:
    found = listing({}, {})
    assert found == [found[0]] * 2
    assert (found.incomplete, found.silent, caplog.text) == (False, (), "")


def test_one_incomplete_page_makes_the_listing_incomplete(caplog: pytest.LogCaptureFixture) -> None:
    found = listing({}, {"incomplete": True}, {})
    assert (len(found), found.incomplete) == (3, True)
    assert "the listing is incomplete" in caplog.text


def test_a_listing_names_the_silent_shards_of_all_its_pages(caplog: pytest.LogCaptureFixture) -> None:
    found = listing({"silent": ["old/1"]}, {"silent": ["old/0", "old/1"]}, {})
    assert (found.incomplete, found.silent) == (False, ("old/0", "old/1"))
    assert "no answer from old/0, old/1" in caplog.text
