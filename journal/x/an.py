import sys,json,subprocess,collections,re,pickle,os
n=sys.argv[1]; HZ=199
def load():
    ev=[json.loads(l) for l in open(f'/tmp/{n}/history.jsonl')]
    t0=next(e['t'] for e in ev if e['ev']=='drain'); t1=max(e['t'] for e in ev if e['ev']=='attempt_over')
    print(t1-t0,collections.Counter(e['ev'] for e in ev if t0<=e['t']<=t1).most_common(12))
    out=subprocess.run(['perf','script','-i',f'/tmp/{n}.perf','--time',f'{t0},{t1}','-F','comm,pid,tid,time,ip,sym,dso','--no-inline'],capture_output=True,text=True,errors='replace').stdout
    S=[]; rx=re.compile(r'\s*\w+ (.*) \((.*)\)$'); cache={}
    for b in out.split('\n\n'):
        L=b.strip('\n').split('\n')
        m=re.match(r'\s*(.*?)\s+(\d+)/(\d+)\s+([\d.]+):',L[0])
        if not m or m[1] in('cc1plus','as','clang-tidy','ccache','mold','ld.mold'): continue
        st=[]
        for l in L[1:]:
            f=cache.get(l)
            if not f:
                k=rx.match(l)
                if not k: continue
                f=cache[l]=(sys.intern(k[1] if k[1]!='[unknown]' else '?'+os.path.basename(k[2])),sys.intern(os.path.basename(k[2])))
            st.append(f)
        S.append((m[1]+('' if m[2]==m[3] else '/t'),float(m[4])-t0,st,int(m[2]),int(m[3])))
    return S
p=f'/tmp/{n}.pk'
if not os.path.exists(p) or os.path.getmtime(p)<os.path.getmtime(f'/tmp/{n}.perf'): pickle.dump(load(),open(p,'wb'))
S=pickle.load(open(p,'rb'))
def short(a): return re.sub('baton::[a-z]*::|__x64_sys_|user:|asm_','',a)[:26]
def top(c,k):
    for a,b in c.most_common(k): print(f'{b/HZ:.1f} {short(a)}',end='; ')
def sysc(st):
    if not st or 'kernel' not in st[0][1]: return 'user:'+(st[0][1] if st else '')
    for s,d in reversed(st):
        if s.startswith('__x64_sys_') or s in('asm_exc_page_fault',) or s.startswith('asm_sysvec') or s in ('exit_to_user_mode_loop','ret_from_fork'): return s
    return 'kernel other'
if len(sys.argv)==2:
    top(collections.Counter(s[0] for s in S),16); print('first 3 s');top(collections.Counter(s[0] for s in S if s[1]<3),8); sys.exit()
X=[s for s in S if s[0]==sys.argv[2]]
if len(sys.argv)>5: X=[s for s in X if (s[1]<3 if sys.argv[5]=='start' else any(sys.argv[5] in f for f,d in s[2]))]
k=int(sys.argv[4]); print(len(X)/HZ)
for mode in sys.argv[3].split(','):
  print('--',mode)
  if mode=='sys': top(collections.Counter(sysc(s[2]) for s in X),k)
  if mode=='self': top(collections.Counter(s[2][0][0] for s in X if s[2]),k)
  if mode=='incl': top(collections.Counter(f for s in X for f in {f for f,d in s[2] if 'kernel' not in d}),k)
  if mode=='kincl': top(collections.Counter(f for s in X for f in {f for f,d in s[2] if 'kernel' in d}),k)
  if mode=='own': top(collections.Counter(s[2][0][0] for s in X if s[2] and s[2][0][1] in('baton-host','baton-vm')),k)
  if mode=='libs': top(collections.Counter(s[2][0][0] for s in X if s[2] and s[2][0][1].startswith('lib')),k)
  if mode=='role':
    src={s[3] for s in X if any('Scheduler::serve' in f or 'StreamWriter' in f for f,d in s[2])}
    for r in(1,0): print('src' if r else 'dst', sum((s[3] in src)==r for s in X)/HZ); top(collections.Counter(sysc(s[2]) for s in X if (s[3] in src)==r),12)
  if mode=='tree':
    c=collections.Counter()
    for s in X:
      fs=[re.sub(r'baton::\w+::|\(anonymous namespace\)::','',f)[:40] for f,d in reversed(s[2]) if f.startswith('baton::') and 'lambda' not in f]
      for i in range(1,min(len(fs),7)+1): c[tuple(fs[:i])]+=1
    for key in sorted(c):
      if c[key]>=k: print(f'{c[key]/HZ:6.2f}','  '*len(key)+key[-1])
