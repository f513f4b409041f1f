package isofarm.target.thread;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CoreAllocatorTest {
  private final CoreAllocator allocator = new CoreAllocator(List.of(4, 5, 6, 7));

  @Test
  void jobsGetDisjointCoresWhileEnoughAreFree() {
    List<Integer> first = allocator.acquireCores(2, List.of(6));

    assertThat(first).containsExactly(4, 6);
    assertThat(allocator.acquireCores(2, first)).containsExactly(5, 7);
    allocator.releaseCores(first);
    assertThat(allocator.acquireCores(2, List.of())).isEqualTo(first);
  }

  @Test
  void oversizedJobGetsEveryCore() {
    assertThat(allocator.acquireCores(9, List.of())).containsExactly(4, 5, 6, 7);
  }
}
