"""Every run's figures, one JSON object a line."""

import json


def figure_of(run, figure):
    """By its dotted path in summary.json. None if the run lacks it."""
    for key in figure.split("."):
        run = (run or {}).get(key)
    return run


class Results:
    def __init__(self, path):
        """With no path, nothing is read or saved."""
        self._path = path
        self._runs = [json.loads(line) for line in path.read_text().splitlines()] if path and path.exists() else []

    def forget(self, case, contender):
        self._runs = [run for run in self._runs if (run["case"], run["contender"]) != (case.name, contender.name)]

    def forget_all_named(self, prefix):
        self._runs = [run for run in self._runs if not run["case"].startswith(prefix)]

    def all_named(self, prefix):
        return [run for run in self._runs if run["case"].startswith(prefix)]

    def add(self, case, contender, seed, cores, summary):
        run = {"case": case.name, "contender": contender.name, "version": contender.version, "seed": seed}
        self._runs.append(run | {"cores": cores} | summary)
        if self._path:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            self._path.write_text("".join(json.dumps(run) + "\n" for run in self._runs))

    def core_counts(self):
        return sorted({run["cores"] for run in self._runs})

    def not_counted(self):
        return [run for run in self._runs if not run["ok"]]

    def contenders(self, case):
        return list(dict.fromkeys(run["contender"] for run in self._runs if run["case"] == case.name))

    def runs(self, case, contender):
        return [run for run in self._runs if (run["case"], run["contender"]) == (case.name, contender)]

    def values(self, case, contender, figure):
        """Of the runs that have this figure."""
        return [value for run in self.runs(case, contender) if (value := figure_of(run, figure)) is not None]
