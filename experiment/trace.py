#!/usr/bin/python3
import struct,sys,collections as C
N={1:'LOOKUP',2:'FORGET',3:'GETATTR',14:'OPEN',15:'READ',16:'WRITE',18:'RELEASE',20:'FSYNC',25:'FLUSH',32:'SETLK',33:'SETLKW',35:'CREATE',4:'SETATTR',10:'UNLINK',22:'GETXATTR'}
ev=list(struct.iter_unpack('5q',open(sys.argv[1],'rb').read()))
t0=next(e[0] for e in ev if e[1]==0 and e[3]==33)-3e6
lo,hi=(float(x)*1e9+t0 for x in (sys.argv[2:4] or (0,1)))
req={};th=C.defaultdict(list);st=C.defaultdict(list)
for t,k,u,o,p in ev:
    if k==0 and lo<=t<hi: req[u]=r=[N.get(o,str(o)),t,t];th[p].append(r)
    elif k==1 and u in req: req[u][2]=t
    elif k==2 and lo<=t<hi: st['stall '+['work','write','yield'][o]].append(u)
for p,l in th.items():
    for i,r in enumerate(l):
        st[r[0]].append(r[2]-r[1])
        if i and r[1]-l[i-1][2]<3e7 and (len(sys.argv)>4 or l[i-1][0] in('LOOKUP','OPEN','GETATTR','SETLKW')): st[l[i-1][0]+'>'+r[0]].append(r[1]-l[i-1][2])
        if i and r[0]=='SETLKW' and l[i-1][0] in('OPEN','GETATTR'): st['first lock'].append(r[2]-r[1])
for k,v in sorted(st.items()):
    v.sort();print(f"{k:18}{len(v):6} mean {sum(v)/len(v)/1e3:6.1f}",*(f"{v[min(len(v)-1,int(len(v)*q))]/1e3:7.0f}" for q in(.5,.9,.99,1)))
print('colocated 9999 used/pause/late/start/move',sorted(C.Counter(e[3] for e in ev if e[1]==3).items()))
