#!/usr/bin/env python3
"""Check the relative links and anchors of every Markdown file, and that both indexes link each of their pages."""

import re
import subprocess
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
INDEXES = {"README.md": "docs", "journal/README.md": "journal"}


def read_prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text(encoding="utf-8"), flags=re.DOTALL)


def list_anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.+)", read_prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_links(page: Path) -> list[tuple[Path, str]]:
    """Return the target file and the anchor of each relative link."""
    links = re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)", read_prose(page))
    return [((page.parent / path).resolve() if path else page, anchor) for path, anchor in links]


def main() -> int:
    errors = []
    for name in subprocess.check_output(["git", "ls-files", "*.md"], cwd=REPOSITORY, text=True).splitlines():
        for target, anchor in list_links(REPOSITORY / name):
            if not target.exists():
                errors.append(f"{name}: {target} does not exist")
            elif anchor and anchor not in list_anchors(target):
                errors.append(f"{name}: {target.name} has no heading for #{anchor}")
    for index, directory in INDEXES.items():
        linked_pages = {target for target, _ in list_links(REPOSITORY / index)}
        unlinked_pages = set((REPOSITORY / directory).rglob("*.md")) - linked_pages - {REPOSITORY / index}
        errors += [f"{index}: no link to {page.name}" for page in sorted(unlinked_pages)]
    for error in errors:
        print(error, file=sys.stderr)
    return int(bool(errors))


if __name__ == "__main__":
    sys.exit(main())
