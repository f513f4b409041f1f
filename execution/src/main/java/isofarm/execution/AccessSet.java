package isofarm.execution;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/** The operations of one open transaction. Modes are bit masks of the three constants. */
final class AccessSet {
  static final int READ = 1;
  static final int WRITE = 2;
  static final int LOCKING_READ = 4;
  static final int MODE_COUNT = 3;

  /** Further operations are ignored, so that a lookup takes constant time. */
  private static final int MAX_SIZE = 128;

  final int session;
  final List<Request> requests = new ArrayList<>();

  /** A Bloom filter of the keys; a scan sets every bit. */
  private long keyFilter;

  private int modes;

  AccessSet(int session) {
    this.session = session;
  }

  void addRequest(Request request) {
    modes |= getMode(request);
    if (requests.size() < MAX_SIZE) {
      requests.add(request);
      keyFilter |= computeFilter(request);
    }
  }

  boolean hasWritten() {
    return (modes & WRITE) != 0;
  }

  /** Returns the modes in which the transaction has accessed a key of {@code request}. */
  int findModes(Request request) {
    int foundModes = 0;
    if ((keyFilter & computeFilter(request)) != 0) {
      for (Request held : requests) {
        foundModes |= haveCommonKey(request, held) ? getMode(held) : 0;
      }
    }
    return foundModes;
  }

  static int getMode(Request request) {
    return request.verb().isWrite()
        ? WRITE
        : request.verb() == Verb.GETFORUPDATE ? LOCKING_READ : READ;
  }

  static boolean haveCommonKey(Request first, Request second) {
    return first.coversKey(second.first())
        || (second.verb() == Verb.SCAN && second.coversKey(first.first()));
  }

  private static long computeFilter(Request request) {
    return request.verb() == Verb.SCAN ? -1 : 1L << HashCommon.mix(request.first().hashCode());
  }
}
