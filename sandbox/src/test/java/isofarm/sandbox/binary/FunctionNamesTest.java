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
          _ZN44_$LT$a..Db$LT$T$GT$$u20$as$u20$a..Engine$GT$6commit17h3bdb6330285bacedE | <a::Db<T> as a::Engine>::commit
          _$LT$a..Db$u20$as$u20$a..Engine$GT$::commit::_$u7b$$u7b$closure$u7d$$u7d$::h912cc79aff4c00a8 | <a::Db as a::Engine>::commit::{{closure}}
          a::Db$LT$T$GT$::flush::hfb95a9263317a882 | a::Db::flush
          a::m::_$LT$impl$u20$a..Engine$u20$for$u20$$RF$$u5b$u8$u3b$$u20$3$u5d$$GT$::commit::h8ff291a8b8099adf | a::m::commit
          db::run::$_0::operator()() const | db::run::$_0::operator()
          """)
  void nameKeepsOnlyItsScopes(String name, String expected) {
    assertThat(FunctionNames.simplifyName(name)).isEqualTo(expected);
  }
}
