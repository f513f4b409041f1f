package isofarm.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TextsTest {
  private static final String PAIR = Character.toString(0x1F680);

  @Test
  void truncationSplitsNoSurrogatePair() {
    assertThat(Texts.keepHead("a" + PAIR + "b", 2)).isEqualTo("a");
    assertThat(Texts.keepHead("a" + PAIR + "b", 3)).isEqualTo("a" + PAIR);
    assertThat(Texts.keepTail("a" + PAIR + "b", 2)).isEqualTo("b");
    assertThat(Texts.keepTail("a" + PAIR + "b", 3)).isEqualTo(PAIR + "b");
  }

  @Test
  void onlyHalfOfAPairIsUnpaired() {
    assertThat(Texts.hasUnpairedSurrogate(PAIR)).isFalse();
    assertThat(Texts.hasUnpairedSurrogate(PAIR.substring(0, 1))).isTrue();
    assertThat(Texts.hasUnpairedSurrogate(PAIR.substring(1) + "a")).isTrue();
  }
}
