"""What a planted bug is: edits, and the check that must notice them."""

from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
REPLICA = "crates/replica/src"
GROUP = f"{REPLICA}/group"


@dataclass(frozen=True)
class Edit:
    """`old` must occur exactly once in the file. In `new`, `@` stands for it."""

    path: str
    old: str
    new: str

    def apply(self, text: str) -> str:
        if (count := text.count(self.old)) != 1:
            raise ValueError(
                f"{self.path} has {self.old!r} {count} times, not once; "
                "make the edit in tests/planted fit the source again, and run `make planted`"
            )
        return text.replace(self.old, self.new.replace("@", self.old))


@dataclass(frozen=True)
class Seeds:
    """The simulator's random runs, of which one must fail in this way."""

    says: str
    # An option of the simulator.
    mode: str = ""


@dataclass(frozen=True)
class RustTest:
    """A test in `file`, whose panic must match the regular expression `says`."""

    file: str
    name: str
    says: str


@dataclass(frozen=True)
class PythonTest:
    """The same for pytest. A bug in Rust is planted in the command, or with `native` in the native module."""

    file: str
    name: str
    says: str
    native: bool = False


def story(file: str, name: str, says: str) -> RustTest:
    return RustTest(f"crates/sim/tests/stories/{file}.rs", name, says)


@dataclass(frozen=True)
class Bug:
    name: str
    breaks: str
    edits: list[Edit]
    caught_by: Seeds | RustTest | PythonTest

    def plant(self) -> dict[str, str]:
        """The files that it changes, with their new text."""
        files: dict[str, str] = {}
        for edit in self.edits:
            files[edit.path] = edit.apply(files.get(edit.path) or (ROOT / edit.path).read_text())
        return files

    def check_fit(self) -> None:
        """Raises unless its edits apply, and the test that must catch it exists."""
        self.plant()
        if not isinstance(test := self.caught_by, Seeds):
            name = test.name.partition("[")[0]
            if f" {name}(" not in (ROOT / test.file).read_text():
                raise ValueError(f"{test.file} has no {name}, which must catch {self.name}")
