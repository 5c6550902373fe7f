"""The error of every failed check."""


class ProofError(Exception):
    """A proof or an answer is malformed, or does not show what it claims."""


def require(condition: bool, reason: str) -> None:
    if not condition:
        raise ProofError(reason)
