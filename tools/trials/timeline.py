# usage: tl.py LABEL BIN WORKLOAD SEED [--set ...]: one run, with the source's rate and the busy cores every 200 ms
import json,os,shutil,subprocess,sys,time,glob
label,b,w,seed,*rest=sys.argv[1:]; out=f'/tmp/tl-{os.getuid()}-streams'; shutil.rmtree(out,ignore_errors=True)
step=float(os.environ.get('STEP',.2))
p=subprocess.Popen(['scripts/workload',f'workloads/{w}.toml','--out',out,'--seed',seed,*rest],env=os.environ|{'BATON_BIN':b},stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True)
pid=None; S=[]
while p.poll() is None:
    time.sleep(.02 if pid else .2)
    try:
        if not pid:
            for c in glob.glob('/proc/[0-9]*/cmdline'):
                try: a=open(c).read()
                except OSError: continue
                if a.startswith(b+'/baton-host') and 'old-0' in a: pid=c.split('/')[2]
            continue
        tx=[int(l.split()[9]) for l in open(f'/proc/{pid}/net/dev') if 'eth0' in l][0]
        c=list(map(int,open('/proc/stat').readline().split()[1:]))
        S.append((time.monotonic(),tx,c[0]+c[1]+c[2]+c[5]+c[6],c[7]))
    except (OSError,IndexError): pass
try:
    s=json.load(open(out+'/summary.json')); H=[json.loads(l) for l in open(out+'/history.jsonl') if '"ev":"drain' in l or '"ev":"attempt"' in l]
    t0=[h['t'] for h in H if h['ev']=='drain'][0]; t1=t0+s['drain_s']
    at=lambda t:min(S,key=lambda x:abs(x[0]-t))
    P=[at(t0+i*step) for i in range(int((t1-t0)/step)+2)][:40]; D=[(a,b) for a,b in zip(P,P[1:]) if b[0]>a[0]]
    print(label,seed,'ok' if s['ok'] else 'BAD','%.2fs %.3fx cpu %.2f pause %.0f/%.0f black %.0f/%.0f sent %.3f steal %.1f'%(s['drain_s'],s['drain_over_floor'],s['cpu_s_per_gib'],s['pause_ms']['p50'],s['pause_ms']['max'],(s.get('blackout_ms') or {}).get('p50') or 0,(s.get('blackout_ms') or {}).get('max') or 0,s.get('sent_over_state',0),(at(t1)[3]-at(t0)[3])/100))
    if step<5:
        print(' G',*['%.0f'%((b[1]-a[1])*8e-9/(b[0]-a[0])) for a,b in D]); print(' C',*['%.0f'%((b[2]-a[2])/100/(b[0]-a[0])) for a,b in D])
    if os.environ.get('PH'): print(' P',*['%s%.2f'%(h['phase'][:4],h['t']-t0) for h in H if h.get('role')=='source'])
except Exception as e: print(label,'failed',repr(e),p.stdout.read()[-400:])
