#!/usr/bin/env bash
# Every run at small size, side by side, with a verdict for each. Needs root, Go, and `pip install "sdk/python[checks]"`.
#     all.sh PROGRAMS DIR SEED [PATTERN]    # DIR must be new. Exits with 1 if a run fails.
# The nth run has the seed SEED + n, and a network of its own. Only runs whose names match PATTERN are made.
# Give it a core for each run that it makes at once: JOBS limits those. PYTHON names the interpreter.
set -uo pipefail
programs=$(realpath "$1") dir=$(realpath "$2") seed=$3 pattern=${4:-.} python=${PYTHON:-python3}
mkdir "$dir" "$dir/programs" || exit 2
cp "$programs"/{tidewater,tidewater-lab} "$dir/programs" || exit 2 # A build may replace them meanwhile.
cd "$(dirname "$0")"
# Against the libraries that the programs were built from, so that nothing else is compiled again.
crates=()
for crate in tokio tidewater_{client,settings,types}; do crates+=(--extern "$crate=$(ls -t "$programs/deps/lib$crate"-*.rlib | head -1)"); done
rustc --edition 2024 -C panic=abort -C strip=debuginfo -L "$programs/deps" "${crates[@]}" reads.rs -o "$dir/programs/reads"
programs=$dir/programs
go build -o "$programs/check" . || exit 2
export PYTHONDONTWRITEBYTECODE=1

# run NAME COMMAND...: @DIR and @SEED in the command stand for the run's own.
run() {
  local name=$1 words=("${@:2}")
  seed=$((seed + 1))
  [[ $name =~ $pattern ]] || return 0
  while (($(jobs -rp | wc -l) >= ${JOBS:-99})); do wait -n; done
  words=("${words[@]/@DIR/$dir/$name}")
  {
    local began=$SECONDS verdict
    # Ending the namespace of processes ends all that the run has started.
    timeout -s KILL "${LIMIT_S:-700}" unshare -m -n -p --kill-child --mount-proc \
      bash -c 'ip link set lo up; "$@"; exit' - "${words[@]/@SEED/$seed}" > "$dir/$name.log" 2>&1 < /dev/null
    case $? in
      0)
        rm -rf "${dir:?}/$name"
        verdict=passed$(sed -n 's/^BROKEN  \(P[0-9]*\).*(the open bug \([^)]*\)).*/; \1 is broken by the open bug \2/p' "$dir/$name.log" | tr -d '\n')
        ;;
      137) verdict="NO VERDICT: out of time" ;;
      *) verdict="FAILED: $(grep -oE '^(promise [0-9]+ is broken|(the run never met|at the stall|BROKEN  ).{,90})' "$dir/$name.log" | paste -sd';')" ;;
    esac
    printf '%-16s seed %d %4d s  load %3.0f  %s\n' "$name" $seed $((SECONDS - began)) "$(cut -d' ' -f1 /proc/loadavg)" "$verdict" | tee -a "$dir/verdicts"
  } 2> /dev/null &
}
judged() {
  run "$1" "$programs/check" run -programs "$programs" -dir @DIR -seed @SEED -bound-memory -patience 90s -max-threads 2 -read-every 100ms "${@:2}"
}
script() { run "$1" "$python" "$1.py" "$programs" @DIR @SEED; }
timed="-longest-wait 6.5s"
pruning="-checkpoint-heights 32 -retention-mb 1"

script recover
script trade
script once
judged every-fault $timed
for n in 4 7 10; do
  judged lost-disks-$n -validators $n -schedule lost-disks -hold 12s -storms 6 -gust-every 300ms -rate 800 -liars-lead
  judged lost-in-plot-$n -validators $n -schedule lost-in-plot -plot withhold-parcels -hold 8s -storms 3 -rate 1200 -liars-lead
done
judged wipes -schedule wipes -rate 1000 $pruning $timed
judged power -validators 7 -schedule power -hold 6s -storms 10 -gust-every 300ms -rate 1000 -disk-mb 1500 -checkpoint-heights 32
judged full-disk -validators 4 -schedule full-disk -hold 6s -storms 6 -rate 1000 -disk-mb 800 -checkpoint-heights 32
judged clocks -validators 7 -schedule clocks -hold 8s -storms 8 -gust-every 300ms -rate 800
judged storms-4 -validators 4 -schedule storms -hold 6s -storms 15 -gust-every 200ms -rate 800 $pruning
judged storms-7 -validators 7 -schedule storms -hold 8s -storms 9 -gust-every 400ms -rate 1000 -delays world
judged stall -validators 7 -schedule stall -hold 70s -rate 600 -open-quota 10
judged halts -schedule halts -hold 6s -rate 1000 -liars-lead -delays world $timed
for plot in silent-anchor spoil outrun; do
  judged $plot -validators 13 -schedule leading -plot $plot -liars-lead -hold 20s -rate 1500 -delays world -fast-signatures $timed
done
run surface bash surface.sh "$programs" "$dir"
run venues "$python" rest.py "$programs" @DIR @SEED credentials receipts journals standbys ceremony books
run operators "$python" rest.py "$programs" @DIR @SEED traffic history clocks backups unread
run defences "$python" rest.py "$programs" @DIR @SEED leaders flood reads
run pests bash -c '"$0" generate pests $1 --validators 4 --accounts 20000 --rate 2000 --seconds 40 --seed $2 &&
  "$0" run $1 --out $1/out --node-set execution_threads=7' "$programs/tidewater-lab" @DIR @SEED
run exec bash -c '"$0" generate standard $1 --accounts 200000 --seconds 10 --seed $2 && "$0" exec $1 --threads 4' "$programs/tidewater-lab" @DIR @SEED
judged lost-among-twins -validators 4 -schedule lost-among-twins -hold 30s -storms 1 -gust-every 300ms -rate 800 -liars-lead
run drafts "$python" rest.py "$programs" @DIR @SEED drafts
run starts "$python" rest.py "$programs" @DIR @SEED starts
run failing "$python" rest.py "$programs" @DIR @SEED failing
judged power-among-liars -validators 7 -schedule power-among-liars -hold 6s -storms 8 -gust-every 400ms -rate 800 -disk-mb 1500 -checkpoint-heights 32 -liars-lead
judged nets -validators 7 -nets -rate 1000 $pruning
run witnesses "$python" rest.py "$programs" @DIR @SEED witnesses images
judged hand-overs -validators 7 -schedule hand-overs -rate 800 -open-quota 10
wait
rm -r "$programs"
! grep -qv '  passed' "$dir/verdicts"
