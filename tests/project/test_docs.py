"""The site builds, every link leads somewhere, and users' pages hold no history.

test_install.py runs the pages' examples.
"""

import ast
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import embedps
from cluster import PROGRAM, ROOT

PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))]


def build(root: Path, site: Path) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "mkdocs", "build", "--site-dir", str(site)]
    return subprocess.run(command, cwd=root, capture_output=True, text=True)


def test_the_site_builds_and_its_reference_has_every_public_name(tmp_path: Path) -> None:
    built = build(ROOT, tmp_path)
    assert built.returncode == 0, built.stderr
    reference = (tmp_path / "reference/embedps/index.html").read_text()
    names = {*embedps.__all__, "Table.pull"} - {"__version__"}
    assert {name for name in names if f'id="embedps.{name}"' not in reference} == set()
    for page in tmp_path.glob("reference/*/index.html"):
        assert "<blockquote>" not in page.read_text(), f"{page}: put `>>>` lines under `Examples:`"


def test_a_broken_link_fails_the_build(tmp_path: Path) -> None:
    root = tmp_path / "copy"
    shutil.copytree(ROOT, root, ignore=shutil.ignore_patterns(".*", "target", "dist", "corpus", "*.so"))
    broken = {
        "README.md": "docs/no-such-page.md",
        "docs/index.md": "../deploy/no-such-file.yaml",
        "docs/install.md": "../SECURITY.md#no-such-heading",
        "journal/decisions/0002-log.md": "../docs/limits.md#no-such-section",
    }
    for page, link in broken.items():
        (root / page).write_text(f"{(root / page).read_text()}\n[broken]({link})\n")
    built = build(root, tmp_path / "site")
    assert built.returncode != 0
    for name in "no-such-page", "no-such-file", "no-such-heading", "no-such-section":
        assert re.search(f"WARNING.*{name}", built.stderr), built.stderr


def test_pages_that_messages_and_comments_name_exist() -> None:
    for pattern in (
        "crates/**/*.rs",
        "python/**/*.py",
        "tests/**/*.py",
        "deploy/**/*.y*ml",
        "deploy/*.service",
    ):
        for source in set(ROOT.glob(pattern)) - {Path(__file__)}:
            for page in re.findall(r"\bdocs/[\w/-]+\.md", source.read_text()):
                assert (ROOT / page).is_file(), f"{source} names {page}"


def test_every_command_is_in_the_reference() -> None:
    listed = subprocess.check_output([PROGRAM, "--help"], text=True).split("Commands:")[1].split("\n\n")[0]
    page = (ROOT / "docs/reference/commands.md").read_text()
    commands = set(re.findall(r"^  (\S+)", listed, re.MULTILINE)) - {"help"}
    assert "serve" in commands
    assert {command for command in commands if f"`embedps {command}" not in page} == set()


def test_users_pages_cite_no_commits() -> None:
    """History belongs in the journal."""
    for page in PAGES:
        assert re.findall(r"\b(?=\w*\d)(?=\w*[a-f])[0-9a-f]{7}\b", page.read_text()) == [], page


@pytest.mark.parametrize("name", ["architecture.md", "reference/overload.md"])
def test_the_files_and_functions_that_the_architecture_names_exist(name: str) -> None:
    page, file = (ROOT / "docs" / name).read_text(), ROOT
    for functions, path in re.findall(r"((?:`\w+` (?:and|in) )*)`([\w/]+(?:\.rs|/))`", page):
        if path not in ("crates/", "src/", "fuzz/"):
            crate, _, rest = path.partition("/")
            file = ROOT / "crates" / crate / "src" / rest if rest else file.with_name(path)
            assert file.exists(), path
            for function in re.findall(r"`(\w+)`", functions):
                assert f"fn {function}(" in file.read_text(), f"{path} has no {function}"


def test_the_tests_that_are_said_to_hold_the_promises_exist() -> None:
    page = (ROOT / "tests/README.md").read_text()
    code = "".join(file.read_text() for file in [*ROOT.glob("tests/**/*.py"), *ROOT.glob("crates/**/*.rs")])
    assert [name for name in re.findall(r"`(\w+_\w+_\w+_\w+)`", page) if f" {name}(" not in code] == []


def titles(text: str) -> set[str]:
    return set(re.findall(r"\*\*(.*?)[.,]?\*\*", text))


def test_each_known_issue_has_a_test_or_says_so_and_each_expected_failure_is_documented() -> None:
    limits = (ROOT / "docs/limits.md").read_text()
    entries = (ROOT / "docs/known-issues.md").read_text().split("\n- ")[1:]
    assert [entry for entry in entries if not entry.startswith("**")] == []
    known = titles("".join(entry for entry in entries if "*No test.*" not in entry))
    expected = {
        ast.literal_eval(call.args[0])
        for file in ROOT.glob("tests/**/test_*.py")
        for call in ast.walk(ast.parse(file.read_text()))
        if isinstance(call, ast.Call) and ast.unparse(call.func) == "pytest.mark.open_bug"
    }
    for file in ROOT.glob("crates/*/tests/**/*.rs"):
        expected.update(re.findall(r"/// Open bug: (.*)\.", file.read_text()))
    assert known and known - expected == set()
    assert expected - known - titles(limits + (ROOT / "SECURITY.md").read_text()) == set()
