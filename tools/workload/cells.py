"""A workload's cells. Two of them may give a migration or a drain the same name, so the runner says CELL:NAME."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Cell:
    number: int
    controllers: list[str]
    store_members: list[str]

    @property
    def name(self) -> str:
        return name_of(self.number)

    @property
    def cluster_id(self) -> str:
        return f"workload-{self.number}" if self.number else "workload"


def name_of(cell: int) -> str:
    return f"cell{cell}"


def make(count: int, controllers: int, store_members: int) -> list[Cell]:
    """No name has a dash, so that no group's host can have one of them."""

    def names(stem: str, cell: int, each: int) -> list[str]:
        return [f"{stem}{i}" for i in range(cell * each, (cell + 1) * each)]

    return [Cell(i, names("controller", i, controllers), names("store", i, store_members)) for i in range(count)]


def qualified(cell: int, name: str) -> str:
    return name if not name or name.startswith("cell") else f"{name_of(cell)}:{name}"


def unqualified(name: str) -> tuple[int, str]:
    cell, _, own = name.partition(":")
    return int(cell.removeprefix("cell")), own
