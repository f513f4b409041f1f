"""Finds the test classes, builds their JUnit commands, and reads JUnit's reports."""

from __future__ import annotations

import os
import re
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parents[2]
CLASS_PATH_FILE = "build/test-class-path.txt"
# These halve the CPU time of a test's JVM, most of which is compilation; see journal/test-tiers.md.
JVM_OPTIONS = ("-XX:+UseSerialGC", "-XX:FreqInlineSize=50", "-XX:InlineSmallCode=500", "-XX:MaxInlineLevel=6")


@dataclass(frozen=True)
class TestClass:
    module: str
    qualified_name: str
    has_smoke_test: bool

    def get_simple_name(self) -> str:
        return self.qualified_name.rpartition(".")[2]

    def is_integration_test(self) -> bool:
        return self.qualified_name.endswith("IT")

    def format_method_pattern(self, method_name: str) -> str:
        return re.escape(f"{self.qualified_name}#{method_name}")


@dataclass(frozen=True)
class TestResult:
    method_name: str
    display_name: str
    elapsed_seconds: float
    is_skipped: bool
    failure_text: str | None


def list_test_classes() -> list[TestClass]:
    test_classes = []
    for source_root in sorted([*ROOT.glob("*/src/test/java"), *ROOT.glob("examples/*/src/test/java")]):
        for path in sorted([*source_root.rglob("*Test.java"), *source_root.rglob("*IT.java")]):
            test_classes.append(TestClass(
                module=str(source_root.parents[2].relative_to(ROOT)),
                qualified_name=".".join(path.relative_to(source_root).with_suffix("").parts),
                has_smoke_test='@Tag("smoke")' in path.read_text(encoding="utf-8")))
    return test_classes


def build_command(test_class: TestClass, java_options: Sequence[str], filters: Sequence[str],
                  report_directory: Path) -> tuple[str, ...]:
    module_directory = ROOT / test_class.module
    class_path = [str(module_directory / "build/test-classes"), str(module_directory / "build/classes"),
                  (module_directory / CLASS_PATH_FILE).read_text(encoding="utf-8")]
    java = os.path.join(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
    return (java, *JVM_OPTIONS, "-enableassertions", f"-Disofarm.root={ROOT}", *java_options,
            "-cp", ":".join(class_path),
            "org.junit.platform.console.ConsoleLauncher", "execute", "--disable-banner", "--disable-ansi-colors",
            f"--select-class={test_class.qualified_name}", "--include-classname=.*", *filters,
            f"--reports-dir={report_directory}")


def read_results(report_directory: Path) -> list[TestResult]:
    results = []
    for report_path in sorted(report_directory.glob("TEST-*.xml")):
        for test_case in ElementTree.parse(report_path).iter("testcase"):
            failures = [*test_case.findall("failure"), *test_case.findall("error")]
            display_name = test_case.attrib["name"]
            results.append(TestResult(
                method_name=re.split(r"[(\[]", display_name)[0],
                display_name=display_name,
                elapsed_seconds=float(test_case.attrib["time"]),
                is_skipped=test_case.find("skipped") is not None,
                failure_text=(failures[0].text or "") if failures else None))
    return results
