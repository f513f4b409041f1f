package isofarm.checker.exact;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.ConsistencyModel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The number of states must not grow with the permutations of concurrent appends. */
class OrderSearchTest {
  private static final int APPENDER_COUNT = 12;
  private static final String PADDING = "x".repeat(33_000);

  private static String createElement(int index) {
    return index + PADDING + ",";
  }

  /** Returns appenders to key 0, and a reader of the elements at {@code readIndexes}. */
  private static List<Member> createMembers(IntStream readIndexes) {
    List<Member> members = new ArrayList<>();
    for (int index = 0; index <= APPENDER_COUNT; index++) {
      members.add(new Member(index, ConsistencyModel.SNAPSHOT_ISOLATION, false));
    }
    for (int index = 0; index < APPENDER_COUNT; index++) {
      members.get(index).writes.add(new Member.Write(0, true, createElement(index)));
    }
    String result =
        readIndexes.mapToObj(OrderSearchTest::createElement).collect(Collectors.joining());
    members
        .get(APPENDER_COUNT)
        .reads
        .add(new Member.Read(0, 0, result, null, false, false, (1 << APPENDER_COUNT) - 1, 1));
    return members;
  }

  @Test
  void orderOfAppendsFollowsFromTheRead() {
    OrderSearch search =
        new OrderSearch(
            createMembers(IntStream.range(0, APPENDER_COUNT).map(i -> APPENDER_COUNT - 1 - i)), 1);

    assertThat(search.searchOrders(OrderSearch.STATE_LIMIT)).isEqualTo(SearchResult.VALID);
    assertThat(search.getStateCount()).isLessThan(2 * APPENDER_COUNT * APPENDER_COUNT);
  }

  @Test
  void repeatedElementIsRefutedWithoutAllPermutations() {
    OrderSearch search = new OrderSearch(createMembers(IntStream.of(3, 2, 1, 2)), 1);

    assertThat(search.searchOrders(OrderSearch.STATE_LIMIT)).isEqualTo(SearchResult.INVALID);
    assertThat(search.getStateCount()).isLessThan(2 * APPENDER_COUNT * APPENDER_COUNT);
  }

  @Test
  void searchThatReachesItsLimitIsUndecided() {
    OrderSearch search = new OrderSearch(createMembers(IntStream.of(3, 2, 1, 2)), 1);

    assertThat(search.searchOrders(10)).isEqualTo(SearchResult.UNDECIDED);
    assertThat(search.getStateCount()).isEqualTo(10);
  }
}
