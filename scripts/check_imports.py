#!/usr/bin/env python3
"""Fails if the top-level modules of any of these crates import each other in a circle.

    scripts/check_imports.py CRATE...

It reads `use` declarations and paths that begin with `crate` or `super`, and leaves tests out. A name
that a crate's root passes on counts as its own module's.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter
from pathlib import Path

CRATES = Path(__file__).resolve().parent.parent / "crates"
USE = re.compile(r"\buse ([^;]+);")


def code_of(file: Path) -> str:
    return re.sub(r"(?m)^\s*//.*", "", file.read_text().split("#[cfg(test)]\nmod tests {")[0])


def imports(code: str) -> Iterator[list[str]]:
    """Each path that a `use` names, with its braces multiplied out."""
    for tree in USE.findall(code):
        tree = re.sub(r"\s+as\s+\w+|\s", "", tree)
        while group := re.search(r"([\w:]*)\{([^{}]*)\}", tree):
            leaves = ",".join(group[1] + leaf for leaf in group[2].split(",") if leaf)
            tree = tree[: group.start()] + leaves + tree[group.end() :]
        yield from (path.split("::") for path in tree.split(",") if path)


def graph_of(src: Path) -> dict[str, set[str]]:
    """The modules that each one imports. What `lib.rs` or `main.rs` defines is of a module of that name."""
    home, graph = {}, defaultdict(set)
    roots = [root for root in (src / "lib.rs", src / "main.rs") if root.exists()]
    for root in roots:
        code = code_of(root)
        modules = re.findall(r"\bmod (\w+);", code)
        home |= {name: root.stem for name in re.findall(r"\b(?:fn|struct|enum|trait|type|const|static) (\w+)", code)}
        for path in imports(code):
            if (module := path[path[0] in ("self", "crate")]) in modules:
                home[path[-1]] = module
        home |= {module: module for module in modules}
        words = re.findall(r"\w+", re.sub(r"\bmod \w+;", "", USE.sub("", code)))
        graph[root.stem] = {home[word] for word in words if word in home}

    for file in src.rglob("*.rs"):
        place = [part for part in file.relative_to(src).with_suffix("").parts if part != "mod"]
        if file in roots or any(part.endswith(("tests", "fixture")) for part in place):
            continue
        code = code_of(file)
        inline = (path.split("::") for path in re.findall(r"\b(?:crate|super)(?:::\w+)+", USE.sub("", code)))
        for path in [*imports(code), *inline]:
            for root in (["crate"], ["super"] * len(place)):
                if path[: len(root)] == root and path[len(root)] in home:
                    graph[place[0]].add(home[path[len(root)]])
    return {module: imported - {module} for module, imported in graph.items()}


def circles(crates: list[str]) -> Iterator[str]:
    for crate in crates:
        try:
            TopologicalSorter(graph_of(CRATES / crate / "src")).prepare()
        except CycleError as error:
            yield f"These modules of {crate} import each other in a circle: {' -> '.join(reversed(error.args[1]))}"


if __name__ == "__main__":
    sys.exit("\n".join(circles(sys.argv[1:])) or None)
