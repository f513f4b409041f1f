package isofarm.sandbox.binary;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Whose code a file or a function is. It decides only where preemptions are worth trying. */
public enum CodeRole {
  APPLICATION,

  /** A standard library. A location in it belongs to its nearest caller of another role. */
  LIBRARY,

  /** An allocator, a sanitizer, a loader or a scheduler. It has no locations. */
  RUNTIME;

  private static final Pattern LIBRARY_FILES =
      Pattern.compile(
          "(lib(c|pthread|m|dl|rt|stdc\\+\\+|c\\+\\+|c\\+\\+abi|gcc_s|std)|ld-musl)[.-].*");

  private static final Pattern RUNTIME_FILES =
      Pattern.compile(
          "java|(ld|lib([atlh]san|ubsan|clang_rt|jemalloc|tcmalloc\\w*|mimalloc|ssl|crypto|icu\\w+"
              + "|z|zstd|lz4|snappy|jvm|jli|java|jimage|jsvml|net|nio|extnet|zip|verify|instrument"
              + "|management\\w*))[.-].*");

  /** Every lock of an instrumented program passes through these. */
  private static final Pattern THREAD_SANITIZER_FILES =
      Pattern.compile("lib(clang_rt\\.)?tsan[.-].*");

  /** For statically linked copies. */
  private static final Pattern RUNTIME_FUNCTIONS =
      Pattern.compile(
          "(_int_|_IO_|_dl_|_rjem?_|__libc_(malloc|free|.*alloc)"
              + "|(malloc|free|calloc|realloc)$|_ZN\\d+(tcmalloc|__asan|__tsan|__sanitizer)"
              + "|__(asan|tsan|sanitizer|interceptor)_).*");

  /**
   * An application can use these prefixes too, as MyISAM does mi_. They are an allocator's only in
   * a binary that has a function of {@code definingNames}.
   */
  private record Allocator(Pattern functions, List<String> definingNames) {
    Allocator(String prefixes, String... definingNames) {
      this(Pattern.compile("(" + prefixes + ").*"), List.of(definingNames));
    }
  }

  private static final List<Allocator> ALLOCATORS =
      List.of(
          new Allocator("_?jem?_", "je_malloc", "je_malloc_default", "je_arena_boot"),
          new Allocator("tc_", "tc_version", "tc_malloc_size", "tc_new"),
          new Allocator("_?mi_", "mi_malloc", "_mi_malloc_generic"),
          new Allocator(
              "tcache_|arena_get", "_int_malloc", "je_arena_boot", "_rjem_je_arena_boot"));

  /**
   * Since these synchronize inside a runtime, their site is their first instruction: the channels
   * of Go, and the atomic operations of a build with Go's race detector or ThreadSanitizer.
   */
  static final Pattern ENTRY_FUNCTIONS =
      Pattern.compile(
          "runtime\\.(chansend1|chanrecv[12]|closechan|selectgo|selectnb(send|recv))"
              + "|sync/atomic\\.[A-Za-z]+Int(32|64)|__tsan_atomic\\d+_\\w+");

  private static final Pattern GO_RUNTIME_FUNCTIONS =
      Pattern.compile(
          "(runtime[./](?!internal/(atomic|syscall))|internal/runtime/(?!atomic|syscall)"
              + "|sync\\.(\\(\\*[Pp]ool|pool|runtime_)|type[.:]|go[.:]|_cgo).*|[^.]*");

  private static final Pattern GO_LIBRARY_FUNCTIONS =
      Pattern.compile(
          "(bufio|bytes|compress|context|crypto|encoding|errors|fmt|hash|internal|io|log|math|net|os"
              + "|path|reflect|regexp|runtime|sort|strconv|strings|sync|syscall|time|unicode)[./].*");

  /** An import path that starts with a host name, which no standard package has. */
  private static final Pattern GO_MODULE_FUNCTIONS = Pattern.compile("[\\w-]+(\\.[\\w-]+)+/.*");

  private static final Pattern GO_LIBRARY_MODULE_FUNCTIONS =
      Pattern.compile("golang\\.org/x/(sys|net)[./].*");

  /** The library functions whose atomic instructions are sites. */
  static final Pattern SYNCHRONIZATION_FUNCTIONS =
      Pattern.compile(
          "(_*pthread_(mutex|rwlock|cond|spin|barrier)_|sem_|mtx_|cnd_|(internal/)?sync[./]"
              + "|runtime/internal/atomic|internal/runtime/atomic).*");

  /** Whether code of the file can be in the stack of a location. */
  static boolean canHaveLocations(String fileName) {
    return classifyFile(fileName) != RUNTIME || THREAD_SANITIZER_FILES.matcher(fileName).matches();
  }

  static CodeRole classifyFile(String fileName) {
    return LIBRARY_FILES.matcher(fileName).matches()
        ? LIBRARY
        : RUNTIME_FILES.matcher(fileName).matches() ? RUNTIME : APPLICATION;
  }

  /** {@code hasFunction} tests whether the function's binary defines a name. */
  static CodeRole classifyFunction(
      String mangledName, CodeRole fileRole, Predicate<String> hasFunction) {
    if (ENTRY_FUNCTIONS.matcher(mangledName).matches()) {
      return LIBRARY;
    }
    return RUNTIME_FUNCTIONS.matcher(mangledName).matches()
            || ALLOCATORS.stream()
                .anyMatch(
                    allocator ->
                        allocator.functions.matcher(mangledName).matches()
                            && allocator.definingNames.stream().anyMatch(hasFunction))
        ? RUNTIME
        : fileRole;
  }

  static CodeRole classifyGoFunction(String name) {
    if (GO_MODULE_FUNCTIONS.matcher(name).matches()) {
      return GO_LIBRARY_MODULE_FUNCTIONS.matcher(name).matches() ? LIBRARY : APPLICATION;
    } else if (GO_RUNTIME_FUNCTIONS.matcher(name).matches()) {
      return ENTRY_FUNCTIONS.matcher(name).matches() ? LIBRARY : RUNTIME;
    }
    return GO_LIBRARY_FUNCTIONS.matcher(name).matches() ? LIBRARY : APPLICATION;
  }
}
