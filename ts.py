#!/usr/bin/python3
import json,sys
src=open("x.py").read(); exec(src[src.index("def span"):src.index("for arg in")])
rows=[json.loads(l) for l in open(sys.argv[1])]; rows=[r for r in rows if r["pos"]>>40==rows[-1]["pos"]>>40]; n=int(sys.argv[2])
for i in range(0,len(rows)-n,n): print(span(rows[i:i+n+1]))
