package isofarm.sandbox.binary;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FunctionNamesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          commit_batch | commit_batch
          commit_batch.constprop.0.isra.0 | commit_batch
          db::Store::get[abi:cxx11](std::string const&) const [clone .cold] | db::Store::get
          std::vector<int, std::allocator<int> > db::scan<int>(long) | db::scan
          (anonymous namespace)::Cache<long>::evict() | Cache::evict
          db::Key::operator<(db::Key const&) const | db::Key::operator<
          db::Handle::operator bool() const | db::Handle::operator bool
          db::run(int)::{lambda(long)#1}::operator()(long) const | db::run::{lambda#1}::operator()
          store::Log::append::h0123456789abcdef | store::Log::append
          <store::Log as core::ops::drop::Drop>::drop | <store::Log as core::ops::drop::Drop>::drop
          _ZN2db5Store6commitERKNS_5BatchE | db::Store::commit
          _ZNK12_GLOBAL__N_15Cache4findEl.cold | Cache::find
          _ZL6commit5Batch | commit
          _ZNSt5mutex4lockEv | std::mutex::lock
          _ZN5store3Log6append17h0123456789abcdefE | store::Log::append
          """)
  void nameKeepsOnlyItsScopes(String name, String expected) {
    assertThat(FunctionNames.simplifyName(name)).isEqualTo(expected);
  }
}
