"""Lets a page link to any file of the repository, by the same relative path that works on GitHub.

MkDocs knows only the files under docs/. This adds the others under repository/, and turns the links towards
them. So the site stands alone, and MkDocs checks the links of the README and the journal too.
"""

import posixpath
import re
from pathlib import Path
from typing import Any

from mkdocs.config.defaults import MkDocsConfig
from mkdocs.structure.files import File, Files
from mkdocs.structure.pages import Page

ROOT = Path(__file__).resolve().parents[2]
LINK = re.compile(r"(?<=\]\()[\w./-]+(?=[#)])")
# Anything else is shown as a page of code.
SHOWN_AS_IT_IS = (".md", ".png", ".svg")


def site_path(path: str) -> str:
    if path.startswith("docs/"):
        return path.removeprefix("docs/")
    return f"repository/{path}" + ("" if path.endswith(SHOWN_AS_IT_IS) else ".md")


def follow(link: str, page: str) -> str:
    return posixpath.normpath(posixpath.join(posixpath.dirname(page), link))


def on_files(files: Files, config: MkDocsConfig) -> Files:
    """Adds the top folder's pages, and whatever can be reached by links. A missing file is left to MkDocs."""
    pending = [str(path.relative_to(ROOT)) for path in [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md")]]
    seen = set()
    while pending:
        path = pending.pop()
        if path in seen or not (ROOT / path).is_file():
            continue
        seen.add(path)
        if path.endswith(".md"):
            pending += [follow(link, path) for link in LINK.findall((ROOT / path).read_text())]
        if path.startswith("docs/"):
            continue
        if path.endswith(SHOWN_AS_IT_IS):
            files.append(File.generated(config, site_path(path), abs_src_path=str(ROOT / path)))
        else:
            code = f"# {path}\n\n````{Path(path).suffix[1:]}\n{(ROOT / path).read_text()}\n````\n"
            files.append(File.generated(config, site_path(path), content=code))
    return files


def on_page_markdown(markdown: str, page: Page, config: MkDocsConfig, **_: Any) -> str:
    here = page.file.src_uri
    source = here.removeprefix("repository/") if here.startswith("repository/") else f"docs/{here}"
    # A search should find what is true now, and not the history or the raw results.
    if here.startswith("repository/") and "/" in source:
        page.meta["search"] = {"exclude": True}

    def turn(link: re.Match[str]) -> str:
        return posixpath.relpath(site_path(follow(link[0], source)), posixpath.dirname(here) or ".")

    return LINK.sub(turn, markdown)
