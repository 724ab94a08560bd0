#!/usr/bin/python3
import json,sys,os,collections
n=sys.argv[1]; S=[json.loads(l) for l in open(n+'.smp')]; S=[s for s in S if 'th' in s]
t0=float(sys.argv[2])+S[0]['t'] if len(sys.argv)>2 else [float(l.split()[0])-1 for l in open(n+'.smp.log') if l.split()[1:3]==['1','s']][0]
for a,b in zip(S,S[1:]):
    t=a['t']-t0; d=b['t']-a['t']
    if not float(os.environ.get('A',2))<=t<float(os.environ.get('B',6)): continue
    th=' '.join('%s %.2f/%.2f'%(k.replace('store-',''),(v[0]-a['th'][k][0])/d/1e9,(v[1]-a['th'][k][1])/d/1e9) for k,v in sorted(b['th'].items()) if k in a['th'] and v[0]-a['th'][k][0]>d*1.5e7)
    D=[(y-x)/d for x,y in zip(a['disk'],b['disk'])]
    print('%.2f'%t,th,'| r %d w %d %dMB fl %d busy %d%% flt %d damon %.2f steal %d'%(D[0],D[4],D[6]/2048,D[15],D[9]/10,(b['flt']-a['flt'])/d,(b['damon']-a['damon'])/d/1e9,b['vm'].get('pgsteal_file',0)-a['vm'].get('pgsteal_file',0)))
