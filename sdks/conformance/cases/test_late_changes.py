"""The tries that changed a schedule or a client's tokens arrive once more, after a later change has been confirmed."""

import json
from typing import Any

import httpx
import pytest

from harness.app import App
from harness.programs import PATIENCE_SECONDS
from harness.scripts import add
from harness.waiting import eventually

FAR_OFF = "0 0 0 1 1 * 2099"
TOKENS = "/v1/cluster/tokens"


class Change:
    """A request that is sent as the clients and commands send it, and that remembers the aim of each try."""

    def __init__(self, app: App, method: str, path: str, body: Any = None) -> None:
        self._listed, self._request, self._aims = app.cluster.listed, (method, path, body), ["none"]
        while (response := self._send(self._aims[-1])).status_code == 428:
            self._aims.append(response.json()["aim"])
        self.status = response.status_code

    def deliver_again(self) -> set[int]:
        return {self._send(aim).status_code for aim in self._aims}

    def _send(self, aim: str) -> httpx.Response:
        method, path, body = self._request
        url = self._listed["ingress"][0] + path
        headers = {"Authorization": f"Bearer {self._listed['token']}", "Tidewater-Aim": aim}
        return eventually(
            lambda: httpx.request(method, url, headers=headers, json=body, timeout=PATIENCE_SECONDS, trust_env=False),
            lambda it: it.status_code != 503,
        )


@pytest.mark.parametrize(
    ("late", "later"),
    [
        ("PUT ", ["put"]),
        ("PUT ", ["delete"]),
        ("DELETE ", ["put"]),
        ("POST /pause", ["resume"]),
        ("POST /resume", ["pause"]),
        ("PUT /triggers/now", ["delete", "put"]),
    ],
    ids=lambda it: it.strip() if isinstance(it, str) else "+".join(it),
)
def test_a_late_try_leaves_a_schedule_as_it_was_last_confirmed(app: App, key: str, late: str, later: list[str]) -> None:
    def change(verb: str) -> None:
        settings = [add(key), FAR_OFF, "UTC", "skip"] if verb == "put" else []
        app.client.request(f"{verb}-schedule", "flows/script", key, *settings)

    def shown() -> list[Any]:
        return [it for it in app.cluster.ask("/v1/schedules")["schedules"] if it["id"] == key]

    change("put")
    method, suffix = late.split(" ")
    body = {"cron": FAR_OFF, "input": add(key, 2)} if late == "PUT " else None
    first = Change(app, method, f"/v1/schedules/flows/script/{key}{suffix}", body)
    assert first.status == 200
    for verb in later:
        change(verb)
    confirmed = shown()

    assert (first.deliver_again(), shown()) == ({428}, confirmed)


def test_a_late_trigger_that_found_no_schedule_does_not_start_a_later_one(app: App, key: str) -> None:
    trigger = Change(app, "PUT", f"/v1/schedules/flows/script/{key}/triggers/now")
    assert trigger.status == 404
    app.client.request("put-schedule", "flows/script", key, add(key), FAR_OFF, "UTC", "skip")
    assert trigger.deliver_again() == {428}


def tokens_of(app: App, client: str) -> list[int]:
    return [it["id"] for it in app.cluster.ask(TOKENS) if it["client"] == client]


def test_a_late_revocation_spares_the_token_that_was_made_next(app: App, key: str) -> None:
    app.cluster.command("tokens", "create", key)
    revocation = Change(app, "POST", f"{TOKENS}/revoke", {"client": key})
    made = json.loads(app.cluster.command("tokens", "create", key, "--json"))

    assert revocation.deliver_again() == {428}
    assert made["id"] in tokens_of(app, key)


def test_a_late_creation_makes_no_token_for_a_client_that_has_been_revoked(app: App, key: str, other: str) -> None:
    creation = Change(app, "POST", TOKENS, {"client": key})
    app.cluster.command("tokens", "revoke", key)
    # This drops the revoked token, so the client is as it was before the creation.
    app.cluster.command("tokens", "create", other)

    assert (creation.deliver_again(), tokens_of(app, key)) == ({428}, [])


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/late-try-undoes-schedule-change.md is partly open"
)
def test_a_late_put_without_an_aim_leaves_a_schedule_as_it_was_last_confirmed(app: App, key: str) -> None:
    listed, path = app.cluster.listed, f"/v1/schedules/flows/script/{key}"

    def put_plainly() -> httpx.Response:
        url, headers = listed["ingress"][0] + path, {"Authorization": f"Bearer {listed['token']}"}
        body = {"cron": FAR_OFF, "input": add(key, 2)}
        return eventually(
            lambda: httpx.put(url, headers=headers, json=body, timeout=PATIENCE_SECONDS, trust_env=False),
            lambda it: it.status_code != 503,
        )

    assert put_plainly().status_code == 200
    app.client.request("put-schedule", "flows/script", key, add(key), FAR_OFF, "UTC", "skip")
    confirmed = app.cluster.ask(path)["input"]

    # The first try of the plain put, which a proxy has held back.
    put_plainly()
    if app.cluster.ask(path)["input"] != confirmed:
        pytest.fail("the late try has undone the confirmed put")
