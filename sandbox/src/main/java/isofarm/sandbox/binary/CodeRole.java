package isofarm.sandbox.binary;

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

  /** For statically linked copies. */
  private static final Pattern RUNTIME_FUNCTIONS =
      Pattern.compile(
          "(_int_|_IO_|_dl_|_?(rj|j)em?_|tc_|_?mi_|tcache_|arena_get|__libc_(malloc|free|.*alloc)"
              + "|(malloc|free|calloc|realloc)$|_ZN\\d+(tcmalloc|__asan|__tsan|__sanitizer)"
              + "|__(asan|tsan|sanitizer|interceptor)_).*");

  /** Since these lock inside the runtime, their site is their first instruction. */
  static final Pattern GO_CHANNEL_FUNCTIONS =
      Pattern.compile("runtime\\.(chansend1|chanrecv[12]|closechan|selectgo|selectnb(send|recv))");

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

  static CodeRole classifyFile(String fileName) {
    return LIBRARY_FILES.matcher(fileName).matches()
        ? LIBRARY
        : RUNTIME_FILES.matcher(fileName).matches() ? RUNTIME : APPLICATION;
  }

  static CodeRole classifyFunction(String mangledName, CodeRole fileRole) {
    return RUNTIME_FUNCTIONS.matcher(mangledName).matches() ? RUNTIME : fileRole;
  }

  static CodeRole classifyGoFunction(String name) {
    if (GO_MODULE_FUNCTIONS.matcher(name).matches()) {
      return GO_LIBRARY_MODULE_FUNCTIONS.matcher(name).matches() ? LIBRARY : APPLICATION;
    } else if (GO_RUNTIME_FUNCTIONS.matcher(name).matches()) {
      return GO_CHANNEL_FUNCTIONS.matcher(name).matches() ? LIBRARY : RUNTIME;
    }
    return GO_LIBRARY_FUNCTIONS.matcher(name).matches() ? LIBRARY : APPLICATION;
  }
}
