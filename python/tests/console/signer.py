"""Runs `orbital console`, and answers its prompts as its user."""

import re
import subprocess
from urllib.parse import parse_qs, urlsplit

from conftest import BINARY, Deployment


class ConsoleSigner:
    def __init__(self, deployment: Deployment, name: str) -> None:
        command = [BINARY, "console", deployment.url, "--as", name]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = subprocess.Popen(command, cwd=deployment.directory, text=True, bufsize=1, **pipes)
        self.link = self.read_until("^http").split()[-1]
        self.parameter = parse_qs(urlsplit(self.link).fragment)["signer"][0]

    def stop_process(self) -> None:
        self.process.kill()
        self.process.communicate()

    def read_until(self, pattern: str) -> str:
        lines = []
        for line in self.process.stdout:
            lines.append(line)
            if re.search(pattern, line):
                return "".join(lines)
        raise AssertionError(f"`orbital console` has ended without printing {pattern!r}: {lines}")

    def answer_prompt(self, answer: str | None = None) -> str:
        """Enter `answer`, by default the code. Return what the terminal has shown before."""
        text = self.read_until(r"^Enter \d+ to sign")
        print(answer or text.splitlines()[-1].split()[1], file=self.process.stdin, flush=True)
        return text
