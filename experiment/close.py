#!/usr/bin/python3
# close.py WORKLOAD PROGRAM[,ENV=..]...
import sys,os,json,subprocess,shutil,shlex
def pc(v,q): v=sorted(v); return v[min(len(v)-1,int(len(v)*q))]*1e3 if v else 0
cpus=os.environ.get('CPUS','20-22 23-26 27-31').split()
for spec in sys.argv[2:]:
    prog,*env=spec.split(','); out='/dev/shm/mount-out'; shutil.rmtree(out,ignore_errors=True)
    sets="files.data_kib=256 files.count=3600 desktops.count=150 desktops.locks_per_second=100 close.file_count=3400 close.clerks=18 bystanders.count=5 duration_seconds=2.5 close.start_seconds=1 close.duration_seconds=1.3 desktops.pause_seconds=1 desktops.late_pause_seconds=0.4".split()
    r=subprocess.run([*shlex.split(os.environ.get('PRE','')),'build/rangefs-load','run',f'workloads/{sys.argv[1]}.toml','--program',prog,'--json','--quiet','--output',out,*['--set='+s for s in sets],'--server-cpus',cpus[0],'--mount-cpus',cpus[1],'--client-cpus',cpus[2]],env=dict(os.environ,TMPDIR='/dev/shm',**dict(e.split('=') for e in env)),capture_output=True,text=True)
    try: s=json.loads(r.stdout)
    except Exception: print(r.stderr[-500:]); continue
    h=[x for x in json.load(open(out+'/measurement.json'))['handoffs'] if x['holder']==0]
    m=[x for x in h if x['interface']!=0]; l=[x for x in h if x['interface']==0]
    w=lambda z:[x['locked_at']-x['scheduled_at'] for x in z]
    st=s['phases']['storm']['metrics']
    print(f"{spec[13:]} mount {pc(w(m),.5):.2f}/{pc(w(m),.9):.2f}/{pc(w(m),.99):.2f} lib {pc(w(l),.5):.2f}/{pc(w(l),.9):.2f}/{pc(w(l),.99):.2f} lag {pc([x['started_at']-x['scheduled_at'] for x in m],.99):.2f} scan {st.get('batch_scan',{}).get('p99_ms',0):.1f} cores {s['peak'].get('mount_cores',0):.2f} stolen {s['peak'].get('stolen_cores',0):.1f} ok={s['passed']}",flush=True)
    shutil.rmtree(out)
