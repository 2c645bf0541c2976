# Writes 333 MB/s to 24 files for a minute. Prints the slowest write and fsync, and the MB/s, of each 3 s.
import os,time,threading,tempfile,shutil,collections
d=tempfile.mkdtemp(); t0=time.time(); worst=collections.Counter(); B=os.urandom(224<<10); done=collections.Counter()
def w(i):
    f=os.open(f'{d}/{i}',os.O_CREAT|os.O_WRONLY); os.posix_fallocate(f,0,740<<20); n=0
    while time.time()-t0<60 and n<4000:
        time.sleep(max(0,t0+n*.0165-time.time())); a=time.time(); os.pwrite(f,B,n%3380*len(B)); os.fdatasync(f); n+=1
        s=int(a-t0)//3*3; worst[s]=max(worst[s],int((time.time()-a)*1e3)); done[s]+=len(B)
ts=[threading.Thread(target=w,args=(i,)) for i in range(24)]; [t.start() for t in ts]; [t.join() for t in ts]; shutil.rmtree(d)
print('plain',' '.join(f'{s}:{worst[s]}ms/{done[s]//3000000}' for s in sorted(worst)))
