#!/usr/bin/python3
import os,mmap,time,random
b=mmap.mmap(-1,1<<20); b.write(os.urandom(1<<20))
f=os.open("/var/tmp/cold",os.O_RDWR|os.O_CREAT|os.O_DIRECT)
for i in range(2048): os.write(f,b)
os.fsync(f); f=os.open("/var/tmp/cold",os.O_RDONLY); os.unlink("/var/tmp/cold"); os.posix_fadvise(f,0,0,os.POSIX_FADV_RANDOM)
for n,q in((4,16),(4,16),(8,32)):
    os.posix_fadvise(f,0,0,os.POSIX_FADV_DONTNEED); o=random.sample(range(1<<19),49152); t=time.time(); c=sum(os.times()[2:4])
    for k in range(n):
        if os.fork()==0:
            m=o[k::n]
            for i in range(0,len(m),q):
                for x in m[i:i+q]: os.posix_fadvise(f,x<<12,4096,os.POSIX_FADV_WILLNEED)
                for x in m[i:i+q]: os.pread(f,4096,x<<12)
            os._exit(0)
    for k in range(n): os.wait()
    print(f"{n}x{q}: {49.152/(time.time()-t):.0f}k/s {(sum(os.times()[2:4])-c)/.049152:.0f}us",end="; ")
print()
