"""A run sends 100 mails at once, and retries each without end. Their rate is a million a day, and nobody else uses it. The
service refuses until it has had 1,100 tries or they slow down, which takes a few seconds. Control: it refuses only one try."""

import asyncio
import time

from lab import CONTROL, is_open, main, need, note, within


def application(tw, app):
    async def send_mail(_: None) -> None:
        if not is_open("post"):
            note("refused")
            raise tw.Failure("busy", retryable=True)

    mail = app.idempotent("mail", call=send_mail, limit=tw.Limit(rate=1_000_000, per=86_400))

    @app.workflow(expose=True)
    async def newsletter(flow: tw.Flow) -> None:
        retry = tw.Retry(attempts=None, first_pause=0.1, longest_pause=0.1)
        await asyncio.gather(*[flow.call(mail, None, key=str(reader), retry=retry) for reader in range(100)])


def case(lab):
    lab.start("newsletter", "1")
    need("a refusal", lab.notes, 120)
    if not CONTROL:
        within(120, lambda: len(notes := lab.notes()) >= 1_100 or time.monotonic() - notes[-1]["at"] > 5)
    lab.open("post")
    result = within(150, lambda: lab.ended("newsletter", "1"))
    is_right = bool(result) and result["status"] == "succeeded"
    return is_right, f"expected a success a minute after {len(lab.notes())} refusals; got {result or 'no end'}"


main(application, case)
