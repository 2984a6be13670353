"""The package's modules import each other in one direction."""

import ast
from graphlib import TopologicalSorter
from pathlib import Path

import headwater

ROOT = Path(headwater.__file__).parent


def name_of(file):
    return ".".join(file.relative_to(ROOT.parent).with_suffix("").parts).removesuffix(".__init__")


def imports_of(file, modules):
    """Those inside a function or under TYPE_CHECKING count too."""
    for node in ast.walk(ast.parse(file.read_text())):
        if isinstance(node, ast.Import):
            yield from (each.name for each in node.names)
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{file} has a relative import"
            whole = (f"{node.module}.{each.name}" for each in node.names)
            yield from (
                x if x in modules or x == "headwater._native" else node.module for x in whole
            )


def test_no_imports_form_a_circle():
    files = {name_of(file): file for file in ROOT.rglob("*.py")}
    graph = {name: {*imports_of(file, files)} & files.keys() for name, file in files.items()}
    assert "headwater.site" in graph["headwater.arrays"]
    TopologicalSorter(graph).prepare()
