"""Builds isofarm, then runs the linters and the test classes of all modules in parallel, each in its own JVM."""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator, Sequence

from durations import OTHER_METHODS, read_durations, write_durations
from junit import CLASS_PATH_FILE, ROOT, TestClass, build_command, list_test_classes, read_results
from scheduler import Job, JobResult, run_jobs

OUTPUT_DIRECTORY = ROOT / "build/tests"
MAVEN = ("mvn", "--batch-mode", "--quiet", "--threads=1C", "-Djansi.noreset=true")
SYSTEM_TEST_MODULE = "system-tests"
PRINTED_LINE_COUNT = 60
JUNIT_SUMMARY_PREFIX = "Test run finished after"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    parser.add_argument("selectors", nargs="*", metavar="MODULE|CLASS|CLASS#METHOD",
                        help="run only these tests, without the linters")
    parser.add_argument("--quick", action="store_true", help="run only the unit and smoke tests, without the linters")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)),
                        help="the number of cores to fill; default: all")
    parser.add_argument("--no-build", action="store_true", help="test the classes of the previous build")
    parser.add_argument("--record-durations", action="store_true", help="rewrite scripts/testing/durations.tsv")
    parser.add_argument("-D", dest="properties", action="append", default=[], metavar="NAME=VALUE",
                        help="a system property of the tests")
    options = parser.parse_intermixed_args()
    if options.record_durations and (options.quick or options.selectors):
        parser.error("--record-durations needs a run of all tests")
    return options


def select_tests(options: argparse.Namespace) -> dict[TestClass, list[str]]:
    """Returns the selected classes with their selected methods. An empty list selects all methods."""
    test_classes = [each for each in list_test_classes()
                    if not (options.quick and each.is_integration_test() and not each.has_smoke_test)]
    if not options.selectors:
        return {test_class: [] for test_class in test_classes}
    selection: dict[TestClass, list[str]] = {}
    for selector in options.selectors:
        name, _, method_name = selector.partition("#")
        matches = [each for each in test_classes if name in (each.module, each.get_simple_name(), each.qualified_name)]
        if not matches:
            sys.exit(f"scripts/test: no module or test class is named {name}")
        for test_class in matches:
            if not method_name:
                selection[test_class] = []
            elif selection.get(test_class) != []:
                selection.setdefault(test_class, []).append(method_name)
    return selection


def build_modules(modules: set[str]) -> None:
    # The system tests also start the examples' shims, which are no dependencies of their module.
    module_options = [] if SYSTEM_TEST_MODULE in modules else ["--projects", ",".join(modules), "--also-make"]
    command = [*MAVEN, "-Dquick", "-DskipTests", "-Dexec.skip", f"-Dmdep.outputFile={CLASS_PATH_FILE}", *module_options,
               "package", "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath"]
    if subprocess.run(command, cwd=ROOT, stdin=subprocess.DEVNULL, check=False).returncode != 0:
        sys.exit("scripts/test: the build failed")


def create_tool_job(name: str, command: Sequence[str]) -> Job:
    return Job(name, tuple(command), ROOT, OUTPUT_DIRECTORY / name, core_count=2, expected_seconds=float("inf"),
               has_private_network=False)


def create_test_jobs(test_class: TestClass, method_names: Sequence[str], method_seconds: dict[str, int],
                     prerequisite: Job | None, options: argparse.Namespace) -> Iterator[Job]:
    """Yields one job for each selected or slow method, and one for all other methods of a whole class."""
    is_integration_test = test_class.is_integration_test()
    is_smoke_run = options.quick and is_integration_test

    def create_job(suffix: str, filters: list[str], expected_seconds: float) -> Job:
        name = test_class.get_simple_name() + suffix
        output_directory = OUTPUT_DIRECTORY / test_class.module / name
        command = build_command(test_class, [f"-D{each}" for each in options.properties], filters, output_directory)
        return Job(name, command, ROOT / test_class.module, output_directory, 2 if is_integration_test else 1,
                   expected_seconds, prerequisite if test_class.module == SYSTEM_TEST_MODULE else None)

    if is_smoke_run:
        yield create_job("", ["--include-tag=smoke", "--fail-if-no-tests"], 60)
        return
    slow_method_names = [each for each in method_seconds if each != OTHER_METHODS]
    for method_name in method_names or slow_method_names:
        yield create_job(f"#{method_name}", [f"--include-methodname={test_class.format_method_pattern(method_name)}",
                                             *(["--fail-if-no-tests"] if method_names else [])],
                         method_seconds.get(method_name, 0))
    if not method_names:
        yield create_job("", [f"--exclude-methodname={test_class.format_method_pattern(each)}" for each in slow_method_names],
                         method_seconds.get(OTHER_METHODS, 0))


def describe_failures(result: JobResult, is_test_job: bool) -> list[str]:
    """Returns one text for each failed test, or the end of the log if the job failed without one."""
    failures = [f"{result.job.name} > {each.display_name}\n" + "\n".join(each.failure_text.splitlines()[:PRINTED_LINE_COUNT])
                for each in read_results(result.job.output_directory) if each.failure_text is not None]
    log_lines = result.job.get_log_path().read_text(errors="replace").splitlines()
    # Code under test that calls System.exit(0) ends the JVM before JUnit has written its reports.
    is_truncated = is_test_job and not any(line.startswith(JUNIT_SUMMARY_PREFIX) for line in log_lines)
    if (result.exit_code != 0 or is_truncated) and not failures:
        return [f"{result.job.name} exited with {result.exit_code}\n" + "\n".join(log_lines[-PRINTED_LINE_COUNT:])]
    return failures


def main() -> int:
    start_time = time.monotonic()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parse_options()
    selection = select_tests(options)
    modules = {test_class.module for test_class in selection}
    if not options.no_build:
        build_modules(modules)
    shutil.rmtree(OUTPUT_DIRECTORY, ignore_errors=True)

    jobs = []
    if not options.quick and not options.selectors:
        jobs.append(create_tool_job("lint", [*MAVEN, "-Disofarm.buildDirectory=build/lint", "test-compile"]))
    archive_job = None
    if SYSTEM_TEST_MODULE in modules and not options.quick and not options.selectors:
        archive_job = create_tool_job("class-archives", ["cli/build/isofarm/bin/isofarm-create-class-archives"])
        jobs.append(archive_job)
    durations = read_durations()
    class_by_job = {job: test_class for test_class, method_names in selection.items() for job in
                    create_test_jobs(test_class, method_names, durations[test_class.qualified_name], archive_job, options)}
    jobs.extend(class_by_job)

    failures: list[str] = []
    passed_count = skipped_count = 0
    milliseconds_by_method: Counter[tuple[str, str]] = Counter()
    for result in run_jobs(jobs, options.cores):
        job_failures = describe_failures(result, result.job in class_by_job)
        failures.extend(f"{failure}\nlog: {result.job.get_log_path()}" for failure in job_failures)
        for test in read_results(result.job.output_directory):
            passed_count += not test.is_skipped and test.failure_text is None
            skipped_count += test.is_skipped
            milliseconds_by_method[class_by_job[result.job].qualified_name, test.method_name] += round(test.elapsed_seconds * 1000)
        print(f"[{time.monotonic() - start_time:4.0f} s] {'FAILED' if job_failures else 'ok'} {result.job.name} "
              f"({result.elapsed_seconds:.0f} s)", flush=True)
    if options.record_durations:
        write_durations(milliseconds_by_method)
    for failure in failures:
        print(f"\nFAILED {failure}")
    print(f"\n{passed_count} passed, {len(failures)} failed, {skipped_count} skipped")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
