#!/bin/bash
# Runs the next argument at each call.
[ -d ../candidate/build ] && cd ../candidate
n=$(($(cat /tmp/step 2>/dev/null || echo 0)+1)); echo $n > /tmp/step
[ $n -le $# ] && eval "${!n}" 2>&1; exit 0
