#!/usr/bin/env python3
# watch.py MODE BINDIR SECONDS [extra args]: one run, with witnesses that share nothing with the brokers but the machine.
import sys,os,time,json,threading,subprocess,collections,tempfile,glob
mode,bindir,secs=sys.argv[1:4]; extra=sys.argv[4:]
out=tempfile.mkdtemp(); tr=os.environ.get('KEEP',out+'/trace')
env=dict(os.environ,HAWSER_BIN=bindir+'/hawser',HAWSER_TRACE=tr)
bench=os.environ.get('BENCH',bindir+'/hawser-bench')
cmd={'cloud':f'card cloud --seconds {secs} --turns 1 --systems x={bindir}/hawser',
 'fleet':f'speed fleet --systems hawser --rate 60000 --warm-up 3 --seconds {secs} --retention 45 --data {out}',
 'tide':f'speed tidewater --systems hawser --warm-up 5 --seconds {secs} --retention 8 --data /dev/shm',
 'dense':f'speed dense --systems hawser --producers 18000 --broker-cores 8 --warm-up 8 --seconds {secs} --retention 10 --data /dev/shm'}[mode].split()+extra+['--out',out]
t0=time.time(); done=False; gaps=[]; syncs=[]; samples=[]
def sleeper():
    while not done:
        a=time.time(); time.sleep(.01); d=time.time()-a
        if d>.08: gaps.append((round(a-t0),int(d*1e3)))
def syncer():
    f=os.open(out+'/w',os.O_CREAT|os.O_WRONLY)
    while not done:
        a=time.time(); os.pwrite(f,b'x'*4096,0); os.fdatasync(f); d=time.time()-a; time.sleep(.02)
        if d>.1: syncs.append((round(a-t0),int(d*1e3)))
def sampler():
    while not done:
        c=list(map(int,open('/proc/stat').readline().split()[1:]))
        d={l.split()[2]:list(map(int,l.split()[3:])) for l in open('/proc/diskstats')}
        samples.append((time.time()-t0,c,d)); time.sleep(1)
for f in [sleeper,sampler]+[syncer]*(mode=='fleet'): threading.Thread(target=f,daemon=True).start()
r=subprocess.run([bench]+cmd,env=env,capture_output=True,text=True); done=True
try:
    ms=[json.loads(open(out+'/card.jsonl').readline())['of']['measurement']] if mode=='cloud' else json.load(open([f for f in glob.glob(out+'/*.json') if 'curves' not in f][0]))['series'][0]['measurements']
except Exception as e:
    print('FAILED',e,r.stderr[-500:]); ms=[]
st=[(round(b[0]),round((b[1][7]-a[1][7])/100,1)) for a,b in zip(samples,samples[1:])]
for m in ms:
    g=lambda k:round(m[k] if m[k] is not None else -1,1)
    print(mode,'rate',int(m['acknowledged_per_second']),'p50/99/999',g('ack_p50_ms'),g('ack_p99_ms'),g('ack_p999_ms'),'cores',g('cluster_cores'),'MB',g('node_memory_mb'),'lag',g('generator_lag_p99_ms'),'epochs',m['new_epochs'],'shrunk',m['shrunk'],'steal',round(sum(s for _,s in st)/len(st),2),'wall',int(time.time()-t0))
    s=[x if x is not None else 1e6 for x in m['ack_p99_ms_by_second']]; med=sorted(s)[len(s)//2]
    bad=[(i,int(x)) for i,x in enumerate(s) if x>max(2*med,40)]
    print(' med',med,'bad',len(bad),' '.join(f'{i}:{x}' for i,x in sorted(sorted(bad,key=lambda b:-b[1])[:int(os.environ.get('BAD',6 if mode=='dense' else 24))])))
if mode!='dense' and not os.environ.get('SHORT'):
    print('gaps',gaps[:6],'syncs',sorted(syncs,key=lambda s:-s[1])[:6],'steal',[s for s in st if s[1]>1.5][:8])
    if os.path.exists(tr):
        k=collections.defaultdict(lambda:[0,0,0,0,0]); sec=collections.defaultdict(collections.Counter); slow=collections.Counter()
        for l in open(tr):
            t,p,n,us,w,o,rd=l.split(); t=int(int(t)/1e3-t0); v=k[n]; v[0]+=1; v[1]+=int(w); v[2]+=int(o); v[3]=max(v[3],int(us)); v[4]+=int(us); sec[t,p][n]+=int(w)
            if n[0].isupper(): slow[t]=max(slow[t],int(us)//1000)
        print('n/MB/ops/maxms/s',' '.join(f'{n}={v[0]}/{v[1]>>20}/{v[2]}/{v[3]//1000}/{v[4]//10**6}' for n,v in sorted(k.items())))
        top=sorted(sec,key=lambda x:-sum(sec[x].values()))[:12]
        print('bursts',' '.join(f'{t}:{sum(sec[t,p].values())>>20}{sec[t,p].most_common(1)[0][0]}' for t,p in sorted(top)))
        print('slow',' '.join(f'{t}:{x}' for t,x in sorted(slow.most_common(20))))
    dev=[n for n in samples[len(samples)//2][2] if n.startswith('loop' if mode=='cloud' else 'vd')]
    dev=max(dev,key=lambda n:samples[len(samples)//2][2][n][6]-samples[0][2].get(n,[0]*20)[6])
    step=max(5,len(samples)//20); w=[x for x in samples if dev in x[2]][::step]
    print('MB/s,ops,discard',' '.join(f'{int((b[2][dev][6]-a[2][dev][6])*512e-6/(b[0]-a[0]))},{int((b[2][dev][4]-a[2][dev][4])/(b[0]-a[0]))},{int((b[2][dev][13]-a[2][dev][13])*512e-6/(b[0]-a[0]))}' for a,b in zip(w,w[1:])))
subprocess.run(['rm','-rf',out])
