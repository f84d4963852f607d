"""A `tidewater` cluster, with workers whose code a case gives as text."""

from __future__ import annotations

import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .. import builds, waiting, web
from ..cases import CONTROL, FOLDER
from ..processes import Command, Process


class Scripted:
    """A subclass has `ask`, and sets `folder` and `cluster` when it starts one."""

    ask: Callable[..., web.Answer]
    folder: str
    cluster: Any
    # The seconds between two looks at a condition.
    pause = 0.1
    # What goes before a workflow's name in a route.
    workflows = "/v1/workflows"
    has_sessions = True

    def __init__(self) -> None:
        self.root, self.program = FOLDER, str(builds.program("tidewater"))
        self.workers: list[Process] = []

    def link_typescript(self, sdk: str) -> None:
        os.mkdir(f"{self.root}/node_modules")
        os.symlink(sdk, f"{self.root}/node_modules/tidewater")
        os.symlink(f"{os.path.dirname(sdk)}/node_modules/zod", f"{self.root}/node_modules/zod")

    def spawn(self, name: str, command: Command, **environment: str) -> Process:
        return Process(f"{self.root}/{name}.out", command, environment, cwd=self.root, start_new_session=self.has_sessions)

    def next_worker(self) -> str:
        return f"worker-{len(self.workers)}"

    def start_script(self, interpreter: Command, extension: str, code: str, environment: dict[str, str]) -> Process:
        name = self.next_worker()
        Path(self.root, f"{name}.{extension}").write_text(code)
        environment = {"TIDEWATER_CLUSTER": self.folder, "CONTROL": str(int(CONTROL)), **environment}
        self.workers.append(self.spawn(name, [*interpreter, f"{name}.{extension}"], **environment))
        return self.workers[-1]

    def request(self, method: str, path: str, body: Any, ingress: int, headers: dict[str, str], **options: Any) -> web.Answer:
        body = body if method == "PUT" or isinstance(body, bytes) else ...
        headers = {**headers, **web.JSON, **web.CLOSE}
        return web.ask(method, self.cluster["ingress"][ingress], path, body, token=self.cluster["token"], headers=headers, **options)

    def insist(self, *request: Any, **options: Any) -> web.Answer:
        answer = web.insist(lambda: self.ask(*request, **options), 40, pause=self.pause)
        waiting.require(answer[0] not in web.UNCLEAR, f"no clear answer to {request[:2]}")
        return answer

    def start(self, workflow: str, name: str, value: Any = None) -> None:
        status, reply = self.insist("PUT", f"{self.workflows}/{workflow}/{name}?wait=false", value)
        waiting.require(status in (200, 202), f"the start of {workflow} got {status} {reply}")

    def signal(self, workflow: str, name: str, kind: str, signal_id: str, value: Any = None) -> web.Answer:
        return self.insist("PUT", f"{self.workflows}/{workflow}/{name}/signals/{kind}/{signal_id}", value)

    def result(self, workflow: str, name: str, seconds: float = 20) -> Any:
        """None if the run has not ended by then."""

        def once() -> Any:
            status, reply = self.ask("GET", f"{self.workflows}/{workflow}/{name}")
            return status == 200 and reply

        return waiting.within(seconds, once, self.pause) or None

    def run(self, workflow: str, name: str, value: Any = None, seconds: float = 20) -> Any:
        self.start(workflow, name, value)
        return self.result(workflow, name, seconds)
