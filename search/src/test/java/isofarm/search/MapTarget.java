package isofarm.search;

import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A map without isolation, whose replies a test can replace. */
final class MapTarget {
  interface Defect {
    Reply replaceReply(Verb verb, boolean hasWritten, Reply reply);
  }

  private final TreeMap<String, String> rows = new TreeMap<>();
  private final Set<Integer> writingSessions = new HashSet<>();

  List<Step> executeRun(StatementSource source, Defect defect) {
    List<Step> steps = new ArrayList<>();
    for (Release release = source.chooseRelease();
        release != null;
        release = source.chooseRelease()) {
      if (!release.isRequest()) {
        continue;
      }
      Verb verb = release.request().verb();
      if (verb == Verb.BEGIN) {
        writingSessions.remove(release.session());
      } else if (verb.isWrite()) {
        writingSessions.add(release.session());
      }
      Reply reply =
          defect.replaceReply(
              verb, writingSessions.contains(release.session()), executeRequest(release.request()));
      steps.add(new Step(release.session(), release.request(), reply, 0));
      source.acceptReply(release.session(), reply);
    }
    return steps;
  }

  private Reply executeRequest(Request request) {
    if (request.verb() == Verb.SCAN) {
      return new Reply.Rows(
          rows.subMap(request.first(), request.second()).entrySet().stream()
              .flatMap(row -> Stream.of(row.getKey(), row.getValue()))
              .toList());
    } else if (request.verb().isRead()) {
      return rows.containsKey(request.first())
          ? new Reply.Value(rows.get(request.first()))
          : Reply.NIL;
    } else if (request.verb().isWrite()) {
      rows.put(request.first(), request.second());
    }
    return Reply.OK;
  }
}
