package isofarm.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.standin.engine.Bug;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * A schedule with expected replies. Steps are separated by line breaks or semicolons:
 *
 * <pre>
 * # comment
 * 1 GET x => nil           session, request and the expected reply, which is optional
 * 1 GET x => 1 | nil       the reply with the bug on, then with it off
 * repeat 8: 2 PUT x $i     $i counts from 1; $large is a value of 1024 digits
 * connect 2 3              session 2 is on node 3; the default is node 1
 * kill 1                   likewise start, pause and resume
 * stall 1 2 3              stalls the link from node 1 to node 2, optionally after 3 messages
 * heal 1 2                 likewise reset, which discards the link's messages
 * sleep 200                advances simulated time by 200 ms
 * </pre>
 *
 * <p>In the replicated engine, nodes 1, 2 and 3 lead the shards of keys x, y and z.
 */
record Script(List<Script.Step> steps) {
  static final int NO_SESSION = 0;

  private static final Set<String> DATA_VERBS =
      Set.of(
          "GET",
          "GETFORUPDATE",
          "SCAN",
          "PUT",
          "APPEND",
          "DELETE",
          "DELETERANGE",
          "SAVEPOINT",
          "ROLLBACKTO",
          "PUTIF");

  /** The expected replies are null if the script gives none. */
  record Step(int session, List<String> request, String replyWithBug, String replyWithoutBug) {
    String getVerb() {
      return request.get(0);
    }

    boolean isOperation() {
      return DATA_VERBS.contains(getVerb());
    }

    boolean endsTransaction() {
      return getVerb().equals("COMMIT") || getVerb().equals("ROLLBACK");
    }
  }

  static Script loadForBug(Bug bug) throws IOException {
    try (InputStream input =
        Script.class.getResourceAsStream("/bugs/" + bug.getOptionName() + ".txt")) {
      return parseText(new String(input.readAllBytes(), UTF_8));
    }
  }

  static Script parseText(String text) {
    List<Step> steps = new ArrayList<>();
    for (String line : text.replace("$large", "0".repeat(1023) + "1").lines().toList()) {
      if (line.startsWith("repeat ")) {
        String[] parts = line.substring("repeat ".length()).split(":", 2);
        for (int index = 1; index <= Integer.parseInt(parts[0]); index++) {
          steps.addAll(parseText(parts[1].replace("$i", Integer.toString(index))).steps);
        }
      } else if (!line.startsWith("#")) {
        Arrays.stream(line.split(";")).map(Script::parseStep).forEach(steps::add);
      }
    }
    return new Script(steps);
  }

  private static Step parseStep(String text) {
    String[] parts = text.strip().split(" => ", 2);
    List<String> words = List.of(parts[0].split(" ", -1));
    if (Character.isLetter(parts[0].charAt(0))) {
      return new Step(NO_SESSION, words, null, null);
    }
    String[] replies = parts.length == 2 ? parts[1].split(" \\| ", 2) : new String[] {null};
    return new Step(
        Integer.parseInt(words.get(0)),
        words.subList(1, words.size()),
        replies[0],
        replies[replies.length - 1]);
  }
}
