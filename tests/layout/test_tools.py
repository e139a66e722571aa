"""The rules about which part of tools/ may know about which."""

import ast
import graphlib
import importlib.util

from workload import REPOSITORY

TOOLS = REPOSITORY / "tools"


def module_of(path):
    return ".".join(path.relative_to(TOOLS).with_suffix("").parts)


def imports(path):
    """Full names: `from .history import Tail` gives workload.history.Tail."""
    package = module_of(path).rpartition(".")[0]
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            origin = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
            yield from (f"{origin}.{alias.name}" for alias in node.names)


def parts_of_the_runner_used_by(paths):
    return {name.split(".")[1] for path in paths for name in imports(path) if name.startswith("workload.")}


def test_dependencies_between_the_runners_parts_point_one_way():
    graph = {}
    for path in TOOLS.glob("workload/**/*.py"):
        part = module_of(path).split(".")[1]
        graph.setdefault(part, set()).update(parts_of_the_runner_used_by([path]) - {part})
    assert "faults" in graph["run"]
    graphlib.TopologicalSorter(graph).prepare()  # Raises CycleError, which names the parts.


def test_the_checker_knows_only_the_workload_and_its_plan():
    assert parts_of_the_runner_used_by(TOOLS.glob("workload/checker/*.py")) == {"checker", "schema", "plan"}


def test_the_audit_shares_no_client_and_no_check_with_the_runner():
    assert not parts_of_the_runner_used_by(TOOLS.glob("audit/rules/*.py"))
    assert "clients" not in parts_of_the_runner_used_by(TOOLS.glob("audit/clients/*.py"))
    assert not parts_of_the_runner_used_by(TOOLS.glob("audit/**/*.py")) & {"checker", "reference"}
