import json,sys,collections
d=sys.argv[1]; V=collections.defaultdict(dict); s=json.load(open(d+"/summary.json")); pre=[]
for l in open(d+"/history.jsonl"):
    if '"input"' in l: continue
    e=json.loads(l); v=V[e.get("vm")]; k=e["ev"]
    if k=="attempt": k=e["role"][0]+e["phase"]
    if k=="sprecopy": pre.append(e["t"])
    if k=="run" and e["from"]!="migration": continue
    if k=="stop": v["host"]=e["host"]
    if "run" not in v: v[k]=e["t"]
P=sorted((v["run"]-v["stop"],v["dpaused"]-v["stop"],v["gave_up"]-v["dpaused"],v["run"]-v["gave_up"],v["run"],n,v["host"]) for n,v in V.items() if {"run","stop","dpaused","gave_up"}<=v.keys())
t0=max(p[4] for p in P)-s["drain_s"]; n=len(P)
print("ok" if s["ok"] else "BAD","x%.3f"%s["drain_over_floor"],"%.1f/%.1f"%(s["drain_s"],s["floor_s"]),"pause",[round(x) for x in s["pause_ms"].values()],"lost",s["attempts_lost"],"cpu %.1f"%s["cpu_s_per_gib"],"sent",s["sent_over_state"],"api",round(s["api_ms"]["p99"] or 0))
print(*["%s:%s"%(a,[round(1e3*sum(p[i] for p in Q)/len(Q)) for i in(1,2,3)]) for a,Q in(("mid",P[n*2//5:n*3//5]),("p90",P[n*87//100:n*93//100]),("top",P[n*98//100:]))],"heavy",sum("heavy" in p[5] for p in P[n*98//100:]),"at",sorted(round(p[4]-t0) for p in P[n*98//100:])[::max(1,n//400)])
H={p[6]:p[4]-t0 for p in sorted(P,key=lambda p:p[4])}; print(*["%s:%.1f"%(h[4:],t) for h,t in sorted(H.items(),key=lambda e:-e[1])[:10]])
pre.sort(); E=sorted(p[4]-t0 for p in P)
print("begun",[round(pre[int((len(pre)-1)*q)]-t0,1) for q in(0,.04,.1,.5,.9)],"done",[round(E[int((n-1)*q)],1) for q in(.1,.5,.9,.97,.99,1)])
