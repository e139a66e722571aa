"""The rules about which part of src/ may know about which."""

import graphlib
import re

from workload import REPOSITORY

SRC = REPOSITORY / "src"
FOLDERS = {folder.name for folder in SRC.iterdir() if folder.is_dir()}
# They pretend to be VMs, so they know what a real service could not.
SIMULATED = {"sim", "model", "hollow"}


def sources(*folders):
    return [path for folder in folders for path in (SRC / folder).rglob("*") if path.suffix in (".h", ".cc")]


def includes(paths):
    return {name for path in paths for name in re.findall(r'^#include [<"](.+)[>"]', path.read_text(), re.M)}


def uses(paths):
    return {name.split("/")[0] for name in includes(paths)} & FOLDERS


def test_dependencies_between_folders_point_one_way():
    # A program's main.cc joins the parts, and nothing depends on it.
    graph = {folder: uses(path for path in sources(folder) if path.name != "main.cc") - {folder} for folder in FOLDERS}
    assert "switchover" in graph["migration"]
    graphlib.TopologicalSorter(graph).prepare()  # Raises CycleError, which names the folders.


def test_the_acknowledgment_library_needs_only_the_standard_library():
    outside = {name for name in includes(sources("switchover")) if not re.fullmatch(r"[a-z_]+|switchover/.+", name)}
    assert not outside


def test_the_service_includes_nothing_simulated():
    assert not uses(sources(*FOLDERS - SIMULATED)) & SIMULATED


def test_the_service_never_reads_how_a_vm_will_behave():
    def readers(*folders):
        pattern = re.compile(r"behaviour\(|GuestBehaviour|DeviceBehaviour")
        return {str(path.relative_to(SRC)) for path in sources(*folders) if pattern.search(path.read_text())}

    assert readers("sim")
    # The command line builds specs, and the controller checks that they are well formed.
    assert readers(*FOLDERS - SIMULATED - {"cli"}) <= {"control/validation.cc"}
