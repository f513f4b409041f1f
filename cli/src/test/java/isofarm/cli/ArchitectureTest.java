package isofarm.cli;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.properties.HasName.AndFullName.Predicates.fullNameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("/test-classes/"))
          .importPackages("isofarm");
  private static final String[] PURE_PACKAGES = {
    "isofarm.checker..",
    "isofarm.shrinker..",
    "isofarm.verdict..",
    "isofarm.search.dispatch..",
    "isofarm.search.feedback..",
    "isofarm.search.plan..",
    "isofarm.search.strategy..",
    "isofarm.search.swarm..",
    "isofarm.search.workload..",
    "isofarm.coordinator.queue..",
    "isofarm.coordinator.state.."
  };

  private static final String IMPLICIT_SOURCES =
      String.join(
          "|",
          "java.lang.System.(nanoTime|currentTimeMillis).*",
          "java.time.\\w+.now.*",
          "java.lang.Thread.sleep.*",
          "java.util.concurrent.TimeUnit.sleep.*",
          "java.util.concurrent.locks.LockSupport.*",
          "java.util.concurrent.ThreadLocalRandom.*",
          "java.lang.Math.random.*",
          "java.util.UUID.randomUUID.*",
          "java.security.SecureRandom.*",
          "java.util.(Splittable)?Random.<init>\\(\\)",
          "java.util.Collections.shuffle\\(java.util.List\\)");

  @Test
  void modulesHaveNoCycle() {
    slices().matching("isofarm.(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void applyingALogEntryRunsNoPolicy() {
    noClasses()
        .that()
        .haveNameMatching("isofarm\\.coordinator\\.state\\.(\\w+Rules|StateMachine)")
        .should()
        .accessClassesThat()
        .haveNameMatching("isofarm\\.coordinator\\..*(Policy|Backlog|Queue|Admission)")
        .check(PRODUCT);
  }

  @Test
  void onlyCliKnowsStandin() {
    noClasses()
        .that()
        .resideOutsideOfPackages("isofarm.standin..", "isofarm.cli..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("isofarm.standin..")
        .check(PRODUCT);
  }

  @Test
  void apiAndReportDoNotDependOnTarget() {
    noClasses()
        .that()
        .resideInAnyPackage("isofarm.api..", "isofarm.report..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("isofarm.target..", "isofarm.execution..", "isofarm.search..")
        .check(PRODUCT);
  }

  @Test
  void shimLibraryNeedsOnlyJdk() {
    classes()
        .that()
        .resideInAPackage("isofarm.shim..")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage("isofarm.shim..", "java..", "org.jspecify..", "")
        .check(PRODUCT);
  }

  @Test
  void standinNeedsOnlyJdkAndShimLibrary() {
    classes()
        .that()
        .resideInAPackage("isofarm.standin..")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage("isofarm.standin..", "isofarm.shim..", "java..", "org.jspecify..", "")
        .check(PRODUCT);
  }

  @Test
  void verdictNeedsOnlyJdk() {
    classes()
        .that()
        .resideInAPackage("isofarm.verdict..")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage("isofarm.verdict..", "java..", "org.jspecify..", "")
        .check(PRODUCT);
  }

  @Test
  void verifierSharesNoCodeWithChecker() {
    noClasses()
        .that()
        .resideInAPackage("isofarm.checker.verifier..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("isofarm\\.checker\\.(?!verifier\\.).*")
        .check(PRODUCT);
  }

  @Test
  void algorithmsDoNoInputOrOutput() {
    noClasses()
        .that()
        .resideInAnyPackage(PURE_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.nio.file..", "java.nio.channels..", "java.net.http..")
        .check(PRODUCT);
  }

  /** An instance's {@code TargetClock} or the host's {@code TimeSource} must be named instead. */
  @Test
  void executorsAndDriversUseNoImplicitClockOrRandomSource() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "isofarm.execution..",
            "isofarm.search..",
            "isofarm.target.resp..",
            "isofarm.target.routing..",
            "isofarm.target.sandbox..",
            "isofarm.target.sql",
            "isofarm.target.sql.channel..",
            "isofarm.target.sql.dialect..")
        .and()
        .resideOutsideOfPackage("isofarm.search.proxy..")
        // Its names are for attached servers, on which those of earlier runs remain.
        .and()
        .doNotHaveSimpleName("StepIndexes")
        .should()
        .accessTargetWhere(target(fullNameMatching(IMPLICIT_SOURCES)))
        .check(PRODUCT);
  }

  @Test
  void executorsAndDriversKnowNoNativeClass() {
    noClasses()
        .that()
        .resideInAnyPackage("isofarm.execution..", "isofarm.search..", "isofarm.target.routing..")
        .and()
        .resideOutsideOfPackage("isofarm.search.proxy..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "isofarm\\.(sandbox\\.(?!preempt\\.(Hit|Preemption|Preemption\\$State|SiteKind)$).*|target\\.(CpuAffinity|(disk|host|network|process|sandbox|syscall|thread)\\..*))")
        .check(PRODUCT);
  }

  @Test
  void algorithmsReadNoClockOrGlobalRandomSource() {
    noClasses()
        .that()
        .resideInAnyPackage(PURE_PACKAGES)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(ThreadLocalRandom.class, "current")
        .orShould()
        .callMethod(Math.class, "random")
        .check(PRODUCT);
  }
}
