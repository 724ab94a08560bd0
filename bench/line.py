#!/usr/bin/python3
import json,sys
s=json.load(open(sys.argv[1]+'/summary.json')); m=json.load(open(sys.argv[1]+'/measurement.json')); w=s['handoff']['waits']; P=s['phases']
u=m['usage'][int(P['storm']['start_seconds'])]; f=lambda p,k,q='p99_ms':'%.2f'%P[p]['metrics'][k][q] if p in P and k in P[p]['metrics'] else '-'
g=lambda k:'%.2f/%.2f'%(w[k]['p50_ms'],w[k]['p99_ms']) if k in w else '-'
print('PASS' if s['passed'] else 'FAIL','handoff',g('responsive'),'library',g('responsive_library'),'mount',g('responsive_mount'),'desktops',*[f(p,'desktop_operation') for p in P],'write',f('storm','durable_write','p50_ms')+'/'+f('storm','durable_write'),'cores server %.2f mount %.2f clients %.1f stolen %.2f/%.2f MiB %d'%(u['server_cores'],u['mount_cores'],u['client_cores'],u['stolen_cores'],s['peak']['stolen_cores'],s['peak']['server_mib']))
