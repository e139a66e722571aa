"""Run beside a workload, with the runner's pid: prints what the sources' uplinks carried, in percent of 100 MB/s."""
import glob, sys, time
def family(pid):
    yield pid
    for f in glob.glob(f"/proc/{pid}/task/*/children"):
        for child in open(f).read().split(): yield from family(child)
def read(pid):
    return {w[0]: int(w[1]) for w in map(str.split, open(f"/proc/{pid}/net/dev")) if w[0].startswith("rack") and w[0] != "rack1:"}
core, rows = None, []
while not core:
    time.sleep(1)
    try: core = next((p for p in family(sys.argv[1]) if read(p)), None)
    except OSError: read(sys.argv[1])
try:
    while True:
        rows.append((time.monotonic(), read(core))); time.sleep(0.1)
except OSError: pass
most = max(max(r.values(), default=0) for _, r in rows)
last = max((r for _, r in rows), key=lambda r: sum(r.values()))
racks = [f"rack{i + 2}:" for i in range(int(sys.argv[2]))]
top = max(racks, key=last.get)
rows = [(t, r) for t, r in rows if len(r) == len(last)]
first = next(i for i in range(len(rows) - 1) if rows[i + 1][1][top] - rows[i][1][top] > 2e6)
rows = rows[first:][:520]
rows = rows[:60:10] + rows[60::20]
for some in (racks, [top]):
    print(*[round(sum(b[k] - a[k] for k in some) / len(some) / (u - t) / 1e6) for (t, a), (u, b) in zip(rows, rows[1:])])
