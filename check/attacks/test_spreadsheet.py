"""North sends South a credit whose reference a spreadsheet would run. This fails on 68054f5."""

import csv
import json

from workspace import Workspace, venue

FORMULA = "=HYPERLINK(CHAR(104))"


def test_no_reference_begins_a_formula_whatever_separates_the_cells(net: Workspace) -> None:
    references = [f"{before}{FORMULA};" for before in ("", "x;", "x; ", 'x;"', "x,", "x|")]
    lines = [json.dumps({"settle": [[0, -1], [2000, 1]], "ref": reference}) for reference in references]
    net.write("credits.jsonl", "\n".join(lines))
    net.run(f"submit credits.jsonl {venue(0)} --id 1")
    net.run("index --until now")
    sheet = net.run("books statement 2000 --csv").splitlines()
    assert len(sheet) == len(references) + 3
    for separator in ",;|":
        for row in csv.reader(sheet, delimiter=separator):
            assert not any(cell.lstrip(' "').startswith("=") for cell in row), (separator, row)
