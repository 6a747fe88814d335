"""A CSV file of whole numbers, as a spreadsheet saves it."""

import csv
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path


class SheetError(Exception):
    """A file cannot be read, and nothing has been sent."""


@dataclass(frozen=True)
class Row:
    path: Path
    line: int
    cells: dict[str, str]

    def text(self, column: str) -> str:
        if column not in self.cells:
            raise SheetError(f"the first line of {self.path} must name the column `{column}`")
        return self.cells[column]

    def __getitem__(self, column: str) -> int:
        if not (text := self.text(column)).isdecimal():
            raise SheetError(f"line {self.line} of {self.path}: `{column}` must be only digits, not {text!r}")
        return int(text)


def read_rows(path: Path) -> Iterator[Row]:
    try:
        text = path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError:
        raise SheetError(f"{path} is not UTF-8 text; save it as CSV in UTF-8") from None
    delimiter = next((one for one in text if one in ",;\t"), ",")
    reader = csv.reader(text.split("\n"), delimiter=delimiter)
    heading = [name.strip().lower() for name in next(reader)]
    if twice := [name for name in heading if name and heading.count(name) > 1]:
        raise SheetError(f"the first line of {path} names `{twice[0]}` twice")
    for row in reader:
        if not any(cells := [cell.strip() for cell in row]):
            continue
        if len(cells) != len(heading):
            counts = f"{len(cells)} cells, and its first line {len(heading)}"
            raise SheetError(f"line {reader.line_num} of {path} has {counts}")
        yield Row(path, reader.line_num, dict(zip(heading, cells, strict=True)))
