"""A real zone, started by `baton up --cells`."""

import contextlib
import json
import shutil

from .cluster import Cluster


class Zone(Cluster):
    """`run`, `json` and `background` are for the whole zone. Each of `cells` is a Cluster."""

    _lacks_a_cell = False

    def __enter__(self):
        with contextlib.ExitStack() as undo:
            undo.push(self)
            self.front = self.json("up", *self.flags)
            undo.pop_all()
        self.cells = [self._cell(folder) for folder in sorted(self.dir.glob("cell-*"))]
        return self

    def __exit__(self, *details):
        for log in sorted(self.dir.glob("*/*/log")):
            print(f"--- {log}", *log.read_text(errors="replace").splitlines()[-10:], sep="\n")
        if (self.dir / "zone.toml").exists():
            self.run("down")
        super().__exit__(*details)

    def run(self, *arguments, **options):
        """A sound cell may be slow on a busy machine, so it gets more than the usual patience."""
        is_patient = not self._lacks_a_cell and "--timeout" not in arguments
        return super().run(*(("--timeout", "2m") if is_patient else ()), *arguments, **options)

    def items(self, *arguments, **options):
        return self.json(*arguments, **options)["items"]

    @contextlib.contextmanager
    def without(self, number):
        """That cell's store and controller are dead meanwhile. Its hosts and VMs run on."""
        for program in ("controller-0", "store-0"):
            self.cells[number].crash(program)
        self._lacks_a_cell = True
        yield
        self._lacks_a_cell = False
        self.cells[number].run("up")

    @staticmethod
    def _cell(folder):
        cell = Cluster()
        shutil.rmtree(cell.dir)
        cell.dir, cell.operator = folder, folder / "certs/operator-local"
        cell.controllers = json.loads((folder / "cluster.json").read_text())["controllers"]
        return cell
