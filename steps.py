"""Where a run's pauses and its drain's time went."""
import json,sys,collections
o=sys.argv[1]; s=json.load(open(o+'/summary.json'))
print('RES',s['ok'],s['drain_over_floor'],'floor',s['floor_s'],'lost',s['attempts_lost'],'undone',s['pauses_undone'],'pause',[round(x) for x in s['pause_ms'].values()],'api',s['api_ms']['p50'],s['api_ms']['p99'],'sent',s['sent_over_state'],'cpu',s['cpu_s_per_gib'],'ten',s['tenants_kept'],str(s['violations'])[:100])
if len(sys.argv)>2: sys.exit()
V=collections.defaultdict(dict); cpu=collections.Counter(); pre=[]; t0=0; end={}; first={}; by=collections.Counter()
for l in open(o+'/history.jsonl'):
    if '"ev":"read"' in l or '"ev":"ack"' in l: continue
    e=json.loads(l); k=e['ev']; t=e['t']
    if k=='drain': t0=t
    if k=='usage': cpu[e['role']]+=e['cpu_s']
    v=V[e.get('vm')]
    if k=='stop': v.clear(); v.update(a=t,b=e['t_all'],h=e['host'])
    if k=='switchover': v['c']=t
    if k=='gave_up': v['e']=t
    if k=='attempt' and e['role']=='destination' and e['phase'] in('paused','handover'): v['d' if e['phase']=='paused' else 'f']=t
    if k=='attempt' and e['role']=='source' and e['phase']=='precopy': pre.append(t); first.setdefault(e['host'],t)
    if k=='run' and e['from']=='migration': v['g']=e['t_all']; end[v.get('h')]=t
    if k=='attempt_over' and e['role']=='source': v['p']=e['predicted_pause_us']/1e3
P=sorted((v for v in V.values() if all(c in v for c in 'abcdefg')),key=lambda v:v['g']-v['a'])
q=lambda x,f:sorted(x)[min(int(f*len(x)),len(x)-1)]
n=len(P)
print('ms: stop check ->finish ->gaveup ->grant run | predicted, when')
for name,g in(('mid',P[int(n*.4):int(n*.6)+1]),('p90',P[int(n*.88):int(n*.92)+1]),('top2%',P[int(n*.98):])):
    print(name,[round(1e3*sum(v[y]-v[x] for v in g)/len(g),1) for x,y in zip('abcdef','bcdefg')],round(sum(v.get('p',0) for v in g)/len(g)),[round(q([v['a']-t0 for v in g],f)) for f in(.1,.5,.9)])
F=(0,.1,.5,.9,.99,1)
print('first',[round(q(first.values(),f)-t0,1) for f in F],'precopy',[round(q(pre,f)-t0,1) for f in F],'moved',[round(q([v['g'] for v in P],f)-t0,1) for f in F],'hosts end',[round(q(end.values(),f)-t0,1) for f in F],{k:round(x) for k,x in cpu.items()})
