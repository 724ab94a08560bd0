#!/usr/bin/python3
"""x.py CASE[,ENV=V|,key.sub=V]...: runs workloads and prints the store's activity."""
import json, os, subprocess, sys, time, runpy
find=runpy.run_path("scripts/benchmark")["find_figure"]
L=os.environ.get("LOCAL")
cpus=["--server-cpus=20-22","--mount-cpus=23-24","--client-cpus=25-31","--scale=0.3"] if L else ["--server-cpus=0-9","--mount-cpus=10-13","--client-cpus=14-31"]
du={"m":["--server-cpus=20-24","--client-cpus=25-31"],"t":["--server-cpus=0-7","--client-cpus=8-19"],None:["--server-cpus=0-7","--client-cpus=8-31"]}[L]
short=["--set=duration_seconds=10"]
C={"du":("durable-updates",du),"close":("close",cpus+short+["--set=files.data_kib=256","--data-dir=/var/tmp/store-close"]),"five":("close",["--server-cpus=0-4"]+cpus[1:]+short+["--set=files.data_kib=256","--data-dir=/var/tmp/store-close"]),"year":("close-after-a-year",cpus+short),
"restart":("restart",cpus+["--set=files.data_kib=256","--set=server.snapshots=1000","--set=server.updates_per_snapshot=1000"])}
W="handoff/waits/responsive"
P=lambda m,*ps:[f"phases/{p}/metrics/{m}/p99_ms" for p in ps]
F={"H":[f"{W}{x}/p99_ms" for x in("","_library","_mount")]+[f"{W}/p50_ms"],"D":P("desktop_operation","quiet","storm","close"),"cold":P("desktop_cold_read","quiet","storm","close"),"ck":P("clerk_lock","storm","close"),"by":P("bystander","quiet","storm"),
"cpu":[f"peak/{x}_cores" for x in("server","machine","stolen")],"MiB":["peak/server_mib"],"R":[f"restarts/0/{x}_seconds" for x in("first_new_lock","last_reclaim")],"op":[f"phases/measured/metrics/operation/{x}" for x in("p50_ms","p99_ms","per_second")]}
def get(s,p):
    try: v=find(s,p)
    except Exception: return ""
    return "" if v is None else f"{v:.0f}" if v>=100 else f"{v:.3g}"
def span(rows):
    a,b=rows[0],rows[-1]; T=b["t"]-a["t"]; d=lambda k:b[k]-a[k]; S=T/1e9
    k=[int(y)-int(x) for x,y in zip(a["disk"].split(),b["disk"].split())]
    th=" ".join(f"{n.split('-')[-1][:5]}={(v[0]-a['th'].get(n,[0,0])[0])/T:.2f}+{(v[1]-a['th'].get(n,[0,0])[1])/T:.2f}" for n,v in b["th"].items() if (v[0]-a['th'].get(n,[0,0])[0])/T>.025).replace("0.",".")
    return f"log={d('bytes')/S/2**20:.0f}M/s sync={d('sync_ns')/max(1,d('syncs'))/1e6:.2f}/{max(r['max'] for r in rows[1:])/1e6:.0f}ms blk={d('blocked')//1000}k buf={max(r['buf'] for r in rows)>>20} use={max(r['log'] for r in rows)>>20} ck={d('ck')} grow={d('pool')>>20} r={k[0]/S/1e3:.0f}k/{k[2]/2048/S:.0f}M w={k[4]/S/1e3:.0f}k/{k[6]/2048/S:.0f}M {th}"
for arg in sys.argv[1:]:
    name,*opts=arg.split(","); env=dict(os.environ,DIAG=f"/dev/shm/diag{os.getpid()}",TMPDIR="/var/tmp"); extra=[]
    for o in opts:
        if o[0].isupper(): env.update([o.split("=")])
        else: extra.append(o if o[0]=="-" else "--set="+o)
    t=time.time(); w,o=C[name]
    if "PERF" in env: pf=subprocess.Popen(f"sleep {env['PERF']}; perf record -q -o /dev/shm/p -F 3000 -p $(pgrep -n -f '^[^ ]*rangefs serve') sleep 2; for c in store-commit store-apply; do perf report -i /dev/shm/p --comm $c --sort comm,sym --percentage relative --stdio 2>/dev/null | grep -v '^#' | head -9 | sed 's/store-[a-z]*//; s/rangefs:://g; s/ \\[.\\] //' | tr -s ' ' | cut -c1-32 | tr -d '\\n'; echo; done",shell=True)
    r=subprocess.run(["timeout","-k5","170","build/rangefs-load","run",f"workloads/{w}.toml","--json","--quiet",*o,*extra],capture_output=True,text=True,env=env)
    try: s=json.loads(r.stdout)
    except ValueError: s={}
    print(arg,f"{time.time()-t:.0f}s"," ".join(f"{k}="+"/".join(v) for k,ps in F.items() if any(v:=[get(s,p) for p in ps])),f"FAILED {r.returncode} {r.stderr[-300:]}" if r.returncode else "")
    if not os.path.exists(env["DIAG"]): continue
    rows=[json.loads(l) for l in open(env["DIAG"])]; os.remove(env["DIAG"])
    if name=="du":
        busy=[i for i in range(1,len(rows)) if rows[i]["bytes"]-rows[i-1]["bytes"]>4<<20]
        if busy: print(" ",span(rows[busy[0]:busy[-1]]))
    elif name!="restart":
        rows=[r for r in rows if r["pos"]>>40==rows[-1]["pos"]>>40]
        end=max(i for i in range(1,len(rows)) if rows[i]["bytes"]-rows[i-1]["bytes"]>2<<20 and (rows[i]["bytes"]-rows[i-1]["bytes"])>2000*(rows[i]["pos"]-rows[i-1]["pos"]))
        rows=rows[max(0,end-40):end+1]
        i=max(range(4,len(rows)),key=lambda i:rows[i]["bytes"]-rows[i-4]["bytes"])
        print("  storm",span(rows[i-4:i+1])); print("  all",span(rows)); print("  buf"," ".join(str(r["buf"]>>20) for r in rows[1:])); print("  max"," ".join(f"{r['max']/1e6:.0f}"+"c"*(r["ck"]-q["ck"]) for q,r in zip(rows,rows[1:])))
    sys.stdout.flush()
