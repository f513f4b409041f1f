# Waits until standard input closes, then stops the launcher's processes and removes its directory.
# Arguments: the launcher's directory, its marker, stop_timeout in units of 20 ms, "keep" or "remove".
directory=$1 marker=$2 remaining_polls=$3 data_policy=$4
trap '' HUP INT TERM
read -r _

# The process groups of running commands, and every process that inherited the marker.
list_processes() {
  for pid_file in "$directory"/*/pid; do
    [ -f "$pid_file" ] && read -r group <"$pid_file" && kill -0 "-$group" && echo "-$group"
  done
  grep -lsF "$marker" /proc/[0-9]*/environ | cut -d/ -f3
}

processes=$(list_processes)
[ -z "$processes" ] || kill -TERM $processes
while [ -n "$processes" ] && [ "$remaining_polls" -gt 0 ]; do
  sleep 0.02
  remaining_polls=$((remaining_polls - 1))
  processes=$(list_processes)
done
# A process can fork between the listing and the signal, so the signal is repeated.
for _ in 1 2 3 4 5; do
  [ -n "$processes" ] || break
  kill -KILL $processes
  sleep 0.02
  processes=$(list_processes)
done
[ "$data_policy" = keep ] || rm -rf -- "$directory"
