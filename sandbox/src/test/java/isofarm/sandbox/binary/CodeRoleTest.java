package isofarm.sandbox.binary;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CodeRoleTest {
  @ParameterizedTest
  @CsvSource({
    "go.etcd.io/bbolt.(*DB).Begin, APPLICATION",
    "runtime.example.org/store.commit, APPLICATION",
    "log.example.org/store.commit, APPLICATION",
    "github.com/dgraph-io/badger.(*Txn).Commit, APPLICATION",
    "main.commit, APPLICATION",
    "golang.org/x/sys/unix.Fsync, LIBRARY",
    "sync.(*Mutex).Lock, LIBRARY",
    "sync.OnceValue[go.shape.*example.org/store.Table], LIBRARY",
    "net/http.(*Server).Serve, LIBRARY",
    "go.buildid, RUNTIME",
    "go:(*struct { io.Reader }).Read, RUNTIME",
    "type..eq.example.org/store.Key, RUNTIME",
    "runtime.mallocgc, RUNTIME"
  })
  void goFunctionHasTheRoleOfItsImportPath(String name, CodeRole expected) {
    assertThat(CodeRole.classifyGoFunction(name)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "mi_lock_database, main, APPLICATION",
    "_mi_write_blob_record, je_malloc, APPLICATION",
    "tc_commit, main, APPLICATION",
    "je_commit, main, APPLICATION",
    "arena_get_block, main, APPLICATION",
    "mi_page_free_list_extend, _mi_malloc_generic, RUNTIME",
    "tc_free, tc_version, RUNTIME",
    "je_tcache_bin_flush_small, je_arena_boot, RUNTIME",
    "arena_get2, _int_malloc, RUNTIME",
    "_rjem_malloc, main, RUNTIME"
  })
  void prefixIsAnAllocatorsOnlyInABinaryWithThatAllocator(
      String name, String otherFunction, CodeRole expected) {
    assertThat(CodeRole.classifyFunction(name, CodeRole.APPLICATION, otherFunction::equals))
        .isEqualTo(expected);
  }
}
