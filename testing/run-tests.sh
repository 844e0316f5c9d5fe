#!/usr/bin/env bash
# Installs the tools and builds Waybill, then runs the static checks and the tests of all modules at the same time. Arguments go to Maven.
# A single Maven run would start a module's tests only after those of its dependencies.
set -euo pipefail
cd "$(dirname "$0")/.."
processor_count=$(nproc)
maven=(./mvnw --batch-mode --no-transfer-progress "$@")
export MAVEN_OPTS="-XX:+UseParallelGC -XX:ParallelGCThreads=4 ${MAVEN_OPTS:-}"
mkdir -p target/logs
declare -A names_by_process_id

start_job() { # NAME COMMAND...
  (time "${@:2}") >"target/logs/$1.log" 2>&1 &
  names_by_process_id[$!]=$1
  # The jobs of a small machine run one after another.
  ((processor_count >= 8)) || wait $! || true
}

run_tests() { # FORK_COUNT MODULES CLASS_PATTERN [MAVEN_OPTION...]
  # The compile phase only lets Maven find the classes of the other modules.
  # The static checks are one chain of modules, so they have the higher priority.
  nice -n 5 "${maven[@]}" -Dquick -T4 --fail-at-end --projects "$2" --also-make -Dmaven.main.skip -Dmaven.resources.skip -Dmdep.skip \
    -Dprotobuf.skip "-DforkCount=$1" "-Dtest=$3" "-DtempDir=surefire-$BASHPID" -Dmaven.test.redirectTestOutputToFile "${@:4}" compile surefire:test
}

# The first call installs Maven. The static checks are the longest job, and need no build.
./mvnw --version >/dev/null
start_job static-checks "${maven[@]}" -T4 -Doutput.directory=target/checks test-compile
testing/install-tools.sh &
"${maven[@]}" --quiet -T1C -P '!checks' -DskipTests package
# Outside CI, the tests that lack a tool are skipped.
wait $! || [ "${CI-}" != true ]
# This test waits for two minutes, so it must not start last.
start_job long-call-test run_tests 1 testing FlightLongCallTest
start_job cluster-tests run_tests $(((processor_count * 3 + 3) / 4)) testing 'dev/waybill/testing/**/*Test,!FlightLongCallTest,DelayedDeletionTest,RandomOutputTest,StoredResultTest'
# The simulations share one JVM, which compiles the scheduler once. WorkerChurnTest measures the heap, so it runs in another.
simulation_thread_count=$(((processor_count + 5) / 6))
start_job simulations run_tests 1 coordinator 'dev/waybill/coordinator/simulation/*Test,!WorkerChurnTest' \
  "-Dtest.jit.options=-XX:ActiveProcessorCount=8 -Xmx$((2 * simulation_thread_count))g" \
  -Djunit.jupiter.execution.parallel.{enabled=true,mode.classes.default=concurrent,config.strategy=fixed} \
  "-Djunit.jupiter.execution.parallel.config.fixed.parallelism=$simulation_thread_count"
start_job coordinator-tests run_tests $(((processor_count + 15) / 16)) coordinator \
  '%regex[dev/waybill/coordinator/(?!simulation/).*Test.class],WorkerChurnTest'
start_job unit-tests run_tests $(((processor_count + 15) / 16)) '!testing' '**/*Test,!dev/waybill/coordinator/**'
[ ! -d .tools/ruff ] || start_job python-checks testing/check-python.sh

exit_status=0
for process_id in "${!names_by_process_id[@]}"; do
  name=${names_by_process_id[$process_id]}
  if wait "$process_id"; then
    grep -E 'Tests run:.*Skipped: [0-9]+$|^real' "target/logs/$name.log" | sed "s/^/$name: /"
  else
    exit_status=1
    grep -vE '^\[(INFO|WARNING)\]' "target/logs/$name.log"
    echo "$name FAILED; see target/logs/$name.log and */target/surefire-reports"
  fi
done
# The class patterns above must cover every test.
while ((exit_status == 0)) && read -r source; do
  class_path=${source#*/src/test/java/}
  class_path=${class_path%.java}
  if [ ! -f "${source%%/*}/target/surefire-reports/TEST-${class_path//\//.}.xml" ]; then
    echo "No job ran $source"
    exit_status=1
  fi
done < <(grep -rLE --include='*Test.java' '^(public )?abstract class' -- */src/test/java)
exit $exit_status
