"""Fails if a relative link in a Markdown file names a file or a heading that does not exist."""

import functools
import os
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token


@functools.cache
def parse_page(path: Path) -> list[Token]:
    return MarkdownIt().enable("table").parse(path.read_text())


def list_anchors(path: Path) -> Iterator[str]:
    """Yields the anchor that GitHub gives to each heading of the page `path`."""
    tokens = parse_page(path)
    use_counts: Counter[str] = Counter()
    for index, token in enumerate(tokens):
        if token.type == "heading_open":
            text = "".join(child.content for child in tokens[index + 1].children or [])
            anchor = re.sub(r"[^\w\- ]", "", text.lower()).replace(" ", "-")
            yield f"{anchor}-{use_counts[anchor]}" if use_counts[anchor] else anchor
            use_counts[anchor] += 1


def list_links(path: Path) -> Iterator[str]:
    """Yields the target of each link and image of the page `path`."""
    for token in parse_page(path):
        for child in token.children or []:
            if target := child.attrGet("href") or child.attrGet("src"):
                yield str(target)


def is_broken(page: Path, link: str, tracked_paths: set[Path]) -> bool:
    url = urlsplit(link)
    if url.scheme:
        return False
    target = Path(os.path.normpath(page.parent / unquote(url.path))) if url.path else page
    if target not in tracked_paths:
        return True
    has_anchor = bool(url.fragment) and target.suffix == ".md"
    return has_anchor and unquote(url.fragment) not in list_anchors(target)


def main() -> None:
    names = subprocess.check_output(["git", "ls-files", "-z"], text=True).split("\0")
    files = [Path(name) for name in names if name]
    tracked_paths = {*files, *(parent for path in files for parent in path.parents)}
    links = [(page, link) for page in files if page.suffix == ".md" for link in list_links(page)]
    broken_links = [(page, link) for page, link in links if is_broken(page, link, tracked_paths)]
    for page, link in broken_links:
        print(f"{page}: broken link {link}")
    print(f"{len(broken_links)} of {len(links)} links are broken")
    sys.exit(1 if broken_links or not links else 0)


if __name__ == "__main__":
    main()
