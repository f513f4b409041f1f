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
}
