"""A gateway on a real chain."""

import http.client
import json
import subprocess
from collections.abc import Mapping
from typing import Any

from consortium import PATIENCE_S, until
from harbour import Harbour


class Gateway:
    def __init__(
        self, chain: Harbour, name: str, *flags: object, env: Mapping[str, str] | None = None
    ) -> None:
        self.log, self.token_file = chain.home / f"{name}.log", chain.home / f"{name}.token"
        words = [chain.program, "gateway", "--listen", "127.0.0.1:0", "--token-file", self.token_file, *flags]
        with self.log.open("a") as log:
            self.process = subprocess.Popen(
                list(map(str, words)), cwd=chain.home, env=env, stdout=subprocess.PIPE, stderr=log
            )
        chain.children.append(self.process)
        assert self.process.stdout
        greeting = self.process.stdout.readline()
        assert greeting, self.log.read_text()
        self.port = int(greeting.rsplit(b":", 1)[1])

    def call(self, method: str, path: str, *lines: Any) -> tuple[int, Any]:
        connection = http.client.HTTPConnection("127.0.0.1", self.port, PATIENCE_S)
        body = "".join(f"{json.dumps(line)}\n" for line in lines)
        connection.request(
            method, path, body, {"Authorization": f"Bearer {self.token_file.read_text().strip()}"}
        )
        response = connection.getresponse()
        is_json = response.headers["Content-Type"] == "application/json"
        return response.status, json.load(response) if is_json else response.read().decode()

    def ok(self, method: str, path: str, *lines: Any) -> Any:
        status, answer = self.call(method, path, *lines)
        assert status == 200, answer
        return answer

    def refusal(self, method: str, path: str, *lines: Any) -> tuple[int, str | None]:
        status, answer = self.call(method, path, *lines)
        return status, answer.get("error", {}).get("code")

    def await_health(self, *codes: str) -> None:
        """Waits until `/health` and the log give one of these codes, or with none, until it passes."""
        wanted = [(503, code) for code in codes] or [(200, None)]
        until(f"/health gives {wanted}", lambda: self.refusal("GET", "/health") in wanted)
        if codes:
            until("it is logged", lambda: any(code in self.log.read_text() for code in codes))
