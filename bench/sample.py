#!/usr/bin/python3
# sample.py OUT COMMAND...: runs COMMAND, samples the machine and the server's threads 4 times a second
import sys,os,subprocess,time,json,collections
out=open(sys.argv[1],'w'); p=subprocess.Popen(sys.argv[2:],stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True); os.sched_setaffinity(0,range(14,32))
import threading
def pump():
    with open(sys.argv[1]+'.log','w') as l:
        for x in p.stdout:
            l.write('%.3f %s'%(time.time(),x)); l.flush()
            if x.split()[:2]==['2','s'] and 'HOOK' in os.environ: subprocess.Popen(os.environ['HOOK'],shell=True,env={**os.environ,'SRV':srv})
threading.Thread(target=pump).start()
def kids(pid):
    r=[]
    for t in os.listdir(f'/proc/{pid}/task'): r+=open(f'/proc/{pid}/task/{t}/children').read().split()
    return r
srv=None
while p.poll() is None:
    s={'t':time.time(),'m':time.monotonic()}
    try:
        if not srv:
            for k in kids(p.pid)[:20]:
                if b'\0serve\0' in open(f'/proc/{k}/cmdline','rb').read(): srv=k
        if srv:
            th=collections.defaultdict(lambda:[0,0,0])
            for t in os.listdir(f'/proc/{srv}/task'):
                n=open(f'/proc/{srv}/task/{t}/comm').read().strip().rstrip('0123456789-')
                for i,v in enumerate(open(f'/proc/{srv}/task/{t}/schedstat').read().split()): th[n][i]+=int(v)
            s['th']=th; s['flt']=int(open(f'/proc/{srv}/stat').read().split()[9])
    except OSError: pass
    s['cpu']=[list(map(int,l.split()[1:9])) for l in open('/proc/stat') if l.startswith('cpu')][1:]
    s['disk']=list(map(int,open('/sys/block/vda/stat').read().split()))
    s['vm']={k:int(v) for k,v in (l.split() for l in open('/proc/vmstat')) if k in('nr_dirty','nr_file_pages','nr_free_pages','pgsteal_file','pgscan_file','nr_writeback')}
    s['damon']=int(open('/proc/303/schedstat').read().split()[0]) if os.path.exists('/proc/303/schedstat') else 0
    out.write(json.dumps(s)+'\n'); time.sleep(.25)
sys.exit(p.returncode)
