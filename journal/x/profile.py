"""Sums `perf script -F comm,time,ip,sym` by thread and function: for the drain's first 3 s, and for the rest."""
import collections, re, sys
zero, end = map(float, open(sys.argv[1]).read().split())
C = collections.Counter
total, inside, leaf = (collections.defaultdict(C) for _ in range(3))
for sample in sys.stdin.read().split("\n\n"):
    head, *frames = sample.strip().split("\n")
    found = re.match(r"(.*?)\s+([\d.]+):", head)
    if not found or not frames or not zero <= float(found[2]) <= end: continue
    part = "start" if float(found[2]) < zero + 3 else "rest"
    comm = re.sub(r"[/:].*|\d+$", "", found[1]).removeprefix("baton-")
    names = [re.sub(r"<.*|\(.*", "", f.strip().partition(" ")[2].replace("(anonymous namespace)", "")).split("::")[-2:] for f in frames]
    names = [":".join(n).strip("_:")[:26] for n in names]
    total[part][comm] += 1
    leaf[part, comm][names[0]] += 1
    inside[part, comm].update(set(names))
HZ = 199
show = lambda counts, n: " ".join(f"{k}={v / HZ:.1f}" for k, v in counts.most_common(n))
for part, sizes in (("start", (80, 60, 25, 12)), ("rest", (110, 25, 40, 15))):
    print("##", part, show(total[part], 14))
    for comm, n in zip([c for c, _ in total[part].most_common() if c != "swapper"], sizes):
        dull = "entry_SYSCALL do_syscall x64_sys_call asm_".split()
        print("#", comm, show(C({k: v for k, v in inside[part, comm].items() if not k.startswith(tuple(dull))}), n))
        print("leaf", show(leaf[part, comm], n // 3))
