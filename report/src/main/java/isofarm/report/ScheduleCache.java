package isofarm.report;

import isofarm.api.ApiException;
import isofarm.api.report.CaseSummary;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.ReportSource;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Fetches each version of a case or of a short pending schedule once. Thread-safe. */
final class ScheduleCache {
  /** The number of operations above which a pending schedule is offered only as a file. */
  private static final int SHORT_OPERATION_LIMIT = 1000;

  private static final int ENTRY_LIMIT = 512;

  private final ReportSource source;
  private final Map<String, Case> cases = createLruMap();
  private final Map<String, Counterexample> schedules = createLruMap();

  ScheduleCache(ReportSource source) {
    this.source = source;
  }

  Case getCase(CaseSummary summary) throws IOException, InterruptedException {
    String key = String.join("/", summary.id(), summary.group(), summary.version());
    return getOrFetch(cases, key, () -> source.getCase(summary.id()));
  }

  Optional<Counterexample> findShortSchedule(FindingSummary finding)
      throws IOException, InterruptedException {
    if (finding.bestSize().operationCount() > SHORT_OPERATION_LIMIT) {
      return Optional.empty();
    }
    String key = finding.id() + "/" + finding.bestVersion();
    return fetchUnlessLost(
        () -> getOrFetch(schedules, key, () -> source.getBestSchedule(finding.id())));
  }

  /** Returns nothing if no replica has the case's blob. */
  Optional<Case> findCase(CaseSummary summary) throws IOException, InterruptedException {
    return fetchUnlessLost(() -> getCase(summary));
  }

  private static <T> Optional<T> fetchUnlessLost(ReportFile.Renderer<T> fetcher)
      throws IOException, InterruptedException {
    try {
      return Optional.of(fetcher.renderContent());
    } catch (ApiException e) {
      if (!e.isBlobLost()) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static <T> T getOrFetch(Map<String, T> cache, String key, ReportFile.Renderer<T> fetcher)
      throws IOException, InterruptedException {
    T value = cache.get(key);
    if (value == null) {
      value = fetcher.renderContent();
      cache.put(key, value);
    }
    return value;
  }

  private static <T> Map<String, T> createLruMap() {
    return Collections.synchronizedMap(
        new LinkedHashMap<>(16, 0.75f, true) {
          @Override
          protected boolean removeEldestEntry(Map.Entry<String, T> eldest) {
            return size() > ENTRY_LIMIT;
          }
        });
  }
}
