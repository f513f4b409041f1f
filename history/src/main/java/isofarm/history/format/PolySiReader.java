package isofarm.history.format;

import static isofarm.history.table.History.NONE;

import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.LineReader;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the text format of PolySI, IsoVista and AWDIT: one {@code r(key,value,session,transaction)}
 * or {@code w(...)} per line. Transaction -1 holds aborted writes, and 0 is the initial value of a
 * key to which no committed transaction writes 0.
 */
final class PolySiReader {
  private static final String NUMBER = "\\s*(-?\\d{1,20})\\s*";
  private static final Pattern OPERATION =
      Pattern.compile("([rwRW])\\s*\\(" + String.join(",", Collections.nCopies(4, NUMBER)) + "\\)");
  private static final Pattern FILE_START = Pattern.compile("(?:\\s|#.*)*+[rwRW]\\s*\\(");
  private static final long ABORTED_ID = -1;

  private record Operation(Verb verb, int key, int token) {}

  /** A transaction, with the fraction of its session's transactions that precede it. */
  private record SessionTransaction(
      int session, long id, List<Operation> operations, double progress) {}

  private final History history = new History();
  private final Map<String, Map<Long, List<Operation>>> transactionsOfSession =
      new LinkedHashMap<>();
  private final BitSet keysWithWrittenZero = new BitSet();

  private PolySiReader() {}

  /** Returns whether a file that starts with {@code prefix} has this format. */
  static boolean matchesPrefix(String prefix) {
    return FILE_START.matcher(prefix).lookingAt();
  }

  static History readHistory(InputStream input) throws IOException {
    PolySiReader reader = new PolySiReader();
    LineReader lines = new LineReader(input);
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      Matcher fields = OPERATION.matcher(line);
      if (!fields.matches()) {
        throw lines.createError(
            "expected r(key,value,session,transaction) or w(key,value,session,transaction) with integers");
      }
      try {
        reader.addOperation(fields);
      } catch (NumberFormatException e) {
        throw lines.createError("an integer does not fit in 64 bits: " + e.getMessage());
      }
    }
    return reader.buildHistory();
  }

  private void addOperation(Matcher fields) {
    Verb verb = fields.group(1).equalsIgnoreCase("w") ? Verb.PUT : Verb.GET;
    int key = history.getSymbols().internKey(internNumber(fields.group(2)));
    int token = internNumber(fields.group(3));
    long id = Long.parseLong(fields.group(5));
    if (verb == Verb.PUT && token == 0 && id != ABORTED_ID) {
      keysWithWrittenZero.set(key);
    }
    transactionsOfSession
        .computeIfAbsent(fields.group(4), unused -> new LinkedHashMap<>())
        .computeIfAbsent(id, unused -> new ArrayList<>())
        .add(new Operation(verb, key, token));
  }

  private int internNumber(String text) {
    BigInteger number = new BigInteger(text);
    return number.signum() >= 0 && number.bitLength() < Integer.SIZE
        ? number.intValue()
        : history.getSymbols().internText(number.toString());
  }

  /** Interleaves the sessions evenly, since the checker is fastest near the order of execution. */
  private History buildHistory() {
    List<SessionTransaction> entries = new ArrayList<>();
    int session = 0;
    for (Map<Long, List<Operation>> transactions : transactionsOfSession.values()) {
      double rank = 0;
      for (Map.Entry<Long, List<Operation>> transaction : transactions.entrySet()) {
        entries.add(
            new SessionTransaction(
                session,
                transaction.getKey(),
                transaction.getValue(),
                rank++ / transactions.size()));
      }
      session++;
    }
    entries.sort(Comparator.comparingDouble(SessionTransaction::progress));
    LongOpenHashSet ids = new LongOpenHashSet();
    for (SessionTransaction entry : entries) {
      long id = entry.id == ABORTED_ID ? ABORTED_ID - entry.session : entry.id;
      ids.add(id);
      addTransaction(id, entry);
    }
    if (ids.size() < entries.size()) {
      history.renumberTransactions();
      history.addWarning("sessions share transaction numbers, so the transactions are renumbered");
    }
    history.requireSessionOrder();
    history.discardRealTimeOrder();
    history.finishAdding();
    return history;
  }

  private void addTransaction(long id, SessionTransaction entry) {
    boolean isCommitted = entry.id != ABORTED_ID;
    for (int index = 0; index < entry.operations.size(); index++) {
      Operation operation = entry.operations.get(index);
      if (operation.verb.isRead() && !isCommitted) {
        continue;
      }
      if (operation.verb.isRead()
          && operation.token == 0
          && !keysWithWrittenZero.get(operation.key)) {
        history.addNilAccess(index, operation.verb, operation.key);
      } else {
        history.addValueAccess(index, operation.verb, operation.key, operation.token);
      }
    }
    history.addTransaction(
        id,
        entry.session,
        NONE,
        history.getTransactionCount(),
        isCommitted ? Outcome.COMMITTED : Outcome.ABORTED,
        entry.operations.size());
  }
}
