# Usage: gnuplot -c tools/load/timeline.gnuplot OUTPUT_DIRECTORY/timeline.csv PLOT.svg
set terminal svg size 900,620 font "sans,13" background "white"
set output ARG2
set datafile separator comma
set multiplot layout 2,1
set lmargin 10
set rmargin 26
set key outside right top Left reverse
set grid
set style data lines

set logscale y
set ylabel "p99 wait (ms)"
plot ARG1 using "seconds":"handoff_p99_ms" title "handoff" linewidth 3 linecolor "#d55e00", \
     "" using "seconds":"bystander_p99_ms" title "bystander update" linecolor "#009e73", \
     "" using "seconds":"desktop_operation_p99_ms" title "desktop operation" linecolor "#0072b2"

unset logscale y
set yrange [0:700]  # Desktops that catch up exceed it.
set xlabel "seconds"
set ylabel "thousands per second"
plot ARG1 using "seconds":(column("desktop_local_lock_per_second") / 1000) \
         title "local locks" linecolor "#777777", \
     "" using "seconds":(column("desktop_server_lock_per_second") / 1000) \
         title "server locks" linecolor "#0072b2", \
     "" using "seconds":(column("durable_write_per_second") / 1000) \
         title "durable updates" linecolor "#009e73"
unset multiplot
