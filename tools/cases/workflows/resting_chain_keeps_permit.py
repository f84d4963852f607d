"""A chain renders, which is limited to one at a time, and then mails twice, which is limited to once an hour. Another run only
renders. Control: the first run sends the same three steps one by one."""

from lab import CONTROL, main, need, note, within


def application(tw, app):
    async def send_render(name: str) -> str:
        return name

    async def send_mail(name: str) -> str:
        note("mail")
        return name

    render = app.idempotent("render", call=send_render, limit=tw.Limit(concurrency=1))
    mail = app.idempotent("mail", call=send_mail, limit=tw.Limit(rate=1, per=3600))

    @app.workflow(expose=True)
    async def report(flow: tw.Flow, is_mailed: bool) -> None:
        if not is_mailed:
            await flow.call(render, "sales", key=flow.id)
        elif CONTROL:
            for step in render, mail, mail:
                await flow.call(step, "sales", key=flow.id)
        else:
            await flow.chain("sales").step(render, key=flow.id).step(mail, key="ada").step(mail, key="bob")


def case(lab):
    lab.ask("PUT", "/v1/workflows/app/report/first", False)
    lab.start("report", "mailed", True)
    need("the first mail", lambda: lab.notes("mail"))
    lab.start("report", "plain", False)
    result = within(30, lambda: lab.ended("report", "plain"))
    return bool(result), f"expected the second run to end, since nothing is being rendered; got {result or 'no end in 30 s'}, with {lab.limit('render')}"


main(application, case)
