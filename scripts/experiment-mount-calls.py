import sys,subprocess as sp,os,time,json,tempfile,glob,shutil
bench=os.environ.get('BENCH','build'); cpus=os.environ.get('MC','22-25'); sc=os.environ.get('SC','16-21')
def cpu(p): return sum(int(open(f).read().split()[0]) for f in glob.glob(f'/proc/{p}/task/*/schedstat'))
for spec in sys.argv[1:]:
    *envs,prog=spec.split(','); env=dict(os.environ,**dict(e.split('=') for e in envs))
    d=tempfile.mkdtemp(dir='/dev/shm'); m=d+'/m'; os.mkdir(m); srv=None; N=dict(stdout=sp.DEVNULL,stderr=sp.DEVNULL)
    if prog=='null': mt=sp.Popen(['taskset','-c',cpus,bench+'/null_file_system',m],**N)
    else:
        srv=sp.Popen(['taskset','-c',sc,prog+'/rangefs','serve','--data-dir',d+'/d','--listen','unix:'+d+'/s','--no-root-squash','--threads','2'],**N); time.sleep(1)
        mt=sp.Popen(['taskset','-c',cpus,prog+'/rangefs','mount','unix:'+d+'/s',m],env=env,**N)
    try:
        for i in range(100):
            if os.path.ismount(m): break
            time.sleep(.05)
        else: raise SystemExit('no mount')
        r=[]
        for f in ['^lock_and_unlock.*threads:1$','^lock_and_unlock.*:64','get_status_by_name.*:64','open_lock_and_close.*:1$','open_lock_and_close.*:64']:
            c=cpu(mt.pid); t=time.time()
            b=json.loads(sp.run(['taskset','-c',cpus,bench+'/file_system_benchmark',m,'--benchmark_filter='+f,'--benchmark_format=json','--benchmark_min_time=0.5'],capture_output=True,timeout=30).stdout)['benchmarks'][0]
            us=1e6/b['items_per_second']; r.append(f"{f.strip('^')[:4]}{f.split(':')[1].strip('$')} {us:6.1f}/{us*(cpu(mt.pid)-c)/1e9/(time.time()-t):6.1f}")
        print(f'{spec[-34:]:34}',' | '.join(r),flush=True)
    finally:
        mt.terminate(); mt.wait()
        if srv: srv.terminate(); srv.wait()
        shutil.rmtree(d)
