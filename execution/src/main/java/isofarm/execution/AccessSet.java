package isofarm.execution;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/** The operations of one open transaction. Modes are bit masks of the three constants. */
public final class AccessSet {
  static final int READ = 1;
  static final int WRITE = 2;
  static final int LOCKING_READ = 4;
  static final int MODE_COUNT = 3;

  /** Further operations are ignored, so that a lookup takes constant time. */
  private static final int MAX_SIZE = 128;

  /** A request with the summaries that exclude most transactions without a string comparison. */
  record Query(Request request, long keyFilter, long lowestPrefix, long highestPrefix) {
    private static final int PREFIX_BYTES = 7;

    static Query forRequest(Request request) {
      long prefix = packPrefix(request.first());
      return request.verb().hasRange()
          ? new Query(request, -1, prefix, Math.max(prefix, packPrefix(request.second())))
          : new Query(request, 1L << HashCommon.mix(request.first().hashCode()), prefix, prefix);
    }

    private static long packPrefix(String key) {
      long prefix = 0;
      for (int index = 0; index < PREFIX_BYTES; index++) {
        prefix = (prefix << Byte.SIZE) | (index < key.length() ? key.charAt(index) & 0xFF : 0);
      }
      return prefix;
    }
  }

  final int session;
  final List<Request> requests = new ArrayList<>();

  /** A Bloom filter of the keys; a scan sets every bit. */
  private long keyFilter;

  // The bounds of the accessed keys, by their prefixes.
  private long lowestPrefix = Long.MAX_VALUE;
  private long highestPrefix = -1;

  private int modes;

  AccessSet(int session) {
    this.session = session;
  }

  void addRequest(Request request) {
    modes |= getMode(request);
    if (requests.size() < MAX_SIZE) {
      requests.add(request);
      Query query = Query.forRequest(request);
      keyFilter |= query.keyFilter();
      lowestPrefix = Math.min(lowestPrefix, query.lowestPrefix());
      highestPrefix = Math.max(highestPrefix, query.highestPrefix());
    }
  }

  boolean hasWritten() {
    return (modes & WRITE) != 0;
  }

  /** Returns the modes in which the transaction has accessed a key of {@code request}. */
  int findModes(Request request) {
    return findModes(Query.forRequest(request));
  }

  int findModes(Query query) {
    int foundModes = 0;
    if ((keyFilter & query.keyFilter()) != 0
        && query.lowestPrefix() <= highestPrefix
        && lowestPrefix <= query.highestPrefix()) {
      for (Request held : requests) {
        foundModes |= haveCommonKey(query.request(), held) ? getMode(held) : 0;
      }
    }
    return foundModes;
  }

  static int getMode(Request request) {
    return request.verb().isWrite()
        ? WRITE
        : request.verb() == Verb.GETFORUPDATE ? LOCKING_READ : READ;
  }

  public static boolean haveCommonKey(Request first, Request second) {
    return first.coversKey(second.first())
        || (second.verb().hasRange() && second.coversKey(first.first()));
  }
}
