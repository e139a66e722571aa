import json,sys,collections,glob
d=sys.argv[1]; ev=collections.defaultdict(list)
for l in open(d+'/history.jsonl'):
    e=json.loads(l); ev[e['ev']].append(e)
f=ev['fault']; z=min(t for c in ev['api_calls'] for t in c.get('due',[]))
print([(e.get('kind'),e.get('hosts'),round(e['t']-z,1)) for e in f])
slow=collections.Counter(); n=0; allms=[]
for c in ev['api_calls']:
    for t,ms in zip(c.get('due',[]),c['ms']):
        n+=1; allms.append(ms)
        if ms>50: slow[int(t-z)]+=1
allms.sort(); print(n,'calls; >50ms',sum(slow.values()),' '.join(f'{k}:{v}' for k,v in sorted(slow.items()) if v>25)); print('p90,p95,p98',[allms[int(n*q)] for q in (.9,.95,.98)])
a=collections.Counter(2*int((e["t"]-z)/2) for e in ev['attached'] if e['t']>z); print('attached',' '.join(f'{k}:{v}' for k,v in sorted(a.items())))
s=json.load(open(d+'/summary.json')); print('lost',s.get('attempts_lost'),s.get('control_plane'))
c=collections.Counter()
for p in glob.glob(d+'/logs/controller*'):
    for l in open(p):
        try: m=json.loads(l)
        except: continue
        k=m['message']+(' '+m.get('detail','')[:70] if m['message'].startswith('attempt_') and m['message']!='attempt_opened' else ''); c[k]+=1
print([x for x in c.most_common(14) if "store" not in x[0]])
