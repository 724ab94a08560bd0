#!/usr/bin/python3
import os,sys,time,glob,collections,subprocess
me=os.getcwd()+"/build/rangefs"
def find(w):
    return subprocess.run(["pgrep","-n","-f",f"^{me} {w}"],capture_output=True,text=True).stdout.strip()
t=time.time()
while not find("backup") and time.time()-t<120: time.sleep(.1)
pid=find("serve"); time.sleep(float(sys.argv[1])); C=collections.Counter(); n=0; t=time.time()
while time.time()-t<float(sys.argv[2]):
    n+=1
    for d in glob.glob(f"/proc/{pid}/task/*"):
        try:
            c=open(d+"/comm").read().strip()[-4:]
            if c in("loop","etch"):
                s=[l.split()[1].split("+")[0] for l in open(d+"/stack")]; k="/".join(s[:2])[:40]
                if "futex" in k: k="fx"+open(d+"/syscall").read().split()[1][-6:]
                C[c+":"+k]+=1
        except Exception: pass
    C["inflight"]+=int(open("/sys/block/vda/inflight").read().split()[0]); time.sleep(.01)
print(" ".join(f"{k}={v/n:.2f}" for k,v in C.most_common(14)))
