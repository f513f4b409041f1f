# Waits until standard input closes, then stops the launcher's processes and removes its directory.
# Arguments: the launcher's directory, its marker texts (one per line), stop_timeout in units of
# 20 ms, "keep" or "remove".
directory=$1 marker=$2 remaining_polls=$3 data_policy=$4
trap '' HUP INT TERM
read -r _

# Succeeds if process group $1 has a member, and no leader but the one that started at tick $2.
is_original_group() {
  status=$(cat "/proc/$1/stat")
  kill -0 "-$1" && { [ -z "$status" ] || [ "$(echo "${status##*) }" | cut -d' ' -f20)" = "$2" ]; }
}

# The process groups of running commands, and every process that inherited the marker.
list_processes() {
  for pid_file in "$directory"/*/pid; do
    [ -f "$pid_file" ] || continue
    if read -r group start_ticks <"$pid_file" && is_original_group "$group" "$start_ticks"; then
      echo "-$group"
    else
      # The kernel may give the identifier to an unrelated group from now on.
      rm -f -- "$pid_file"
    fi
  done
  grep -lsF "$marker" /proc/[0-9]*/environ /proc/[0-9]*/limits | cut -d/ -f3 | sort -u | while read -r pid; do
    # A zombie keeps its limits until init reaps it, but no thread of it has memory.
    if grep -qs '^VmSize:' "/proc/$pid"/task/*/status; then echo "$pid"; fi
  done
}

processes=$(list_processes)
# A paused node acts on SIGTERM only once it continues.
[ -z "$processes" ] || { kill -TERM $processes; kill -CONT $processes; }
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
