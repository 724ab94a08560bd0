#!/usr/bin/python3
import os,mmap,time
b=mmap.mmap(-1,1<<20); b.write(os.urandom(1<<20))
def mk(n,fl=0):
    f=os.open("/var/tmp",os.O_RDWR|os.O_TMPFILE|fl)
    for i in range(n): os.write(f,b)
    os.fsync(f); return f
log=mk(4,os.O_DIRECT)
for step in (64,1,64,1,64,1):
    f=mk(64); time.sleep(.1); p=os.fork()
    if p==0:
        time.sleep(.02)
        for s in range(64-step,-1,-step): os.ftruncate(f,s<<20)
        os._exit(0)
    os.close(f); m=0; t0=time.time()
    while os.waitpid(p,os.WNOHANG)[0]==0:
        t=time.time(); os.pwrite(log,memoryview(b)[:4096],0); os.fdatasync(log); m=max(m,time.time()-t)
    print(f"{step}:{m*1e3:.1f}/{(time.time()-t0)*1e3-20:.0f}",end=" ")
r=mk(256,os.O_DIRECT); import random; L=[]
for i in range(3000):
    t=time.time(); os.preadv(r,[memoryview(b)[:4096]],random.randrange(65536)*4096); L.append(time.time()-t)
L.sort(); print(f"read p50 {L[1500]*1e3:.3f} p99 {L[2970]*1e3:.3f}")
