"""A run uploads 17 pages of 900 kB, and retries each without end. Their rate is a million a day. The service refuses the
third until it has had 60 tries or they slow down. Control: it refuses none."""

import time

from lab import CONTROL, is_open, main, need, note, within


def application(tw, app):
    async def send_page(page: str) -> None:
        if page[0] == "2" and not is_open("store"):
            note("refused")
            raise tw.Failure("busy", retryable=True)

    upload = app.idempotent("upload", call=send_page, limit=tw.Limit(rate=1_000_000, per=86_400))

    @app.workflow(expose=True)
    async def export(flow: tw.Flow) -> None:
        retry = tw.Retry(attempts=None, first_pause=0.1, longest_pause=0.1)
        for page in range(17):
            await flow.call(upload, str(page) + "x" * 900_000, key="ada", retry=retry)


def case(lab):
    if CONTROL:
        lab.open("store")
    lab.start("export", "1")
    if not CONTROL:
        need("a refusal", lab.notes, 120)
        within(120, lambda: len(notes := lab.notes()) >= 60 or time.monotonic() - notes[-1]["at"] > 5)
    lab.open("store")
    result = within(150, lambda: lab.ended("export", "1"))
    is_right = bool(result) and result["status"] == "succeeded"
    return is_right, f"expected a success after {len(lab.notes())} refusals; got {str(result or 'no end')[:300]}"


main(application, case)
