package isofarm.sandbox.namespace;

import static isofarm.sandbox.linux.Errno.EACCES;
import static isofarm.sandbox.linux.Errno.ENOENT;
import static isofarm.sandbox.linux.Errno.ENOTDIR;
import static isofarm.sandbox.linux.OpenFlags.O_RDWR;
import static isofarm.sandbox.linux.Signals.SIGCHLD;
import static isofarm.sandbox.linux.Signals.SIGKILL;
import static isofarm.sandbox.linux.Signals.SIGRTMAX;
import static isofarm.sandbox.linux.Syscall.CHDIR;
import static isofarm.sandbox.linux.Syscall.CLOSE;
import static isofarm.sandbox.linux.Syscall.CLOSE_RANGE;
import static isofarm.sandbox.linux.Syscall.DUP2;
import static isofarm.sandbox.linux.Syscall.EXECVE;
import static isofarm.sandbox.linux.Syscall.GETEGID;
import static isofarm.sandbox.linux.Syscall.GETEUID;
import static isofarm.sandbox.linux.Syscall.IOCTL;
import static isofarm.sandbox.linux.Syscall.KILL;
import static isofarm.sandbox.linux.Syscall.OPEN;
import static isofarm.sandbox.linux.Syscall.PERSONALITY;
import static isofarm.sandbox.linux.Syscall.PIPE;
import static isofarm.sandbox.linux.Syscall.PRCTL;
import static isofarm.sandbox.linux.Syscall.PRLIMIT64;
import static isofarm.sandbox.linux.Syscall.RT_SIGACTION;
import static isofarm.sandbox.linux.Syscall.SECCOMP;
import static isofarm.sandbox.linux.Syscall.SETHOSTNAME;
import static isofarm.sandbox.linux.Syscall.SETSID;
import static isofarm.sandbox.linux.Syscall.SOCKET;
import static isofarm.sandbox.linux.Syscall.UMASK;
import static isofarm.sandbox.linux.Syscall.UNSHARE;

import com.sun.jna.StringArray;
import isofarm.sandbox.error.SandboxException;
import isofarm.sandbox.error.SandboxUnavailableException;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.Memory;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Signals;
import isofarm.sandbox.linux.Syscall;
import isofarm.sandbox.linux.Tracee;
import isofarm.sandbox.linux.Tracer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** PID 1 of an instance. Nodes inherit their namespaces, limits and seccomp filter from it. */
public final class InitProcess {
  /** The user and group "nobody". Some servers refuse root, and some need an entry in passwd. */
  public static final int GUEST_USER_ID = 65534;

  /** CLONE_NEWUSER, NEWPID, NEWNS, NEWIPC, NEWUTS and NEWNET. */
  private static final long NAMESPACE_FLAGS = 0x7c020000L;

  private static final int ADDR_NO_RANDOMIZE = 0x40000;
  private static final int RLIMIT_STACK = 3;
  public static final int RLIMIT_CORE = 4;
  public static final int RLIMIT_NOFILE = 7;
  private static final int PR_GET_SECCOMP = 21;
  private static final int SIG_DFL = 0;
  private static final int SIG_IGN = 1;
  private static final String HOST_NAME = "localhost";
  private static final String DEFAULT_SEARCH_PATH = "/usr/local/bin:/usr/bin:/bin";

  public final HostOverlays overlays;
  public final NamespaceIds ids;
  private final CallInjector init;

  /**
   * Creates the namespaces and their first process.
   *
   * @param mounts the host path of each guest path that is to be visible in a private directory
   * @throws SandboxUnavailableException if the platform refuses a step
   */
  public InitProcess(Tracer tracer, Map<Path, Path> mounts) {
    String step = "start the program sleep";
    try {
      int hostPid = spawnPlaceholder();
      step = "trace a child process with ptrace";
      CallInjector creator = new CallInjector(Tracee.seizeProcess(tracer, hostPid));
      step = "detach a process from isofarm's descriptors and signals";
      detachProcess(creator);
      step = "create the user, PID, mount and network namespaces that isolate it from the host";
      createNamespaces(creator);
      init = creator.forkProcess();

      step = "mount its private /tmp and /dev/shm and a read-only view of the host";
      overlays = new HostOverlays(init);
      PrivateMounts.createMounts(init, overlays, getHostPath(Path.of("/")), new TreeMap<>(mounts));
      step = "configure its namespaces";
      configureNamespaces();
      ids = new NamespaceIds(init);
      step = "disable address space randomization";
      init.requireCall(PERSONALITY, ADDR_NO_RANDOMIZE);
      step = "install its seccomp filter";
      installFilter();
    } catch (IOException | SandboxException e) {
      throw new SandboxUnavailableException(
          "the sandbox cannot " + step + describeRestriction() + " (" + e.getMessage() + ")");
    }
  }

  private static String describeRestriction() {
    return Libc.callKernel(PRCTL, PR_GET_SECCOMP, 0, 0, 0) > 0
        ? "; a seccomp filter restricts isofarm, and a container needs the profile examples/kubernetes/seccomp.json"
        : "";
  }

  /** Any program would do. This one also ends by itself if the JVM dies before it is traced. */
  private static int spawnPlaceholder() throws IOException {
    int[] pid = {0};
    StringArray arguments = new StringArray(new String[] {"sleep", "60"});
    int errno = Libc.posix_spawnp(pid, "sleep", 0, 0, arguments, new StringArray(new String[0]));
    if (errno != 0) {
      throw new IOException("posix_spawnp: " + Libc.strerror(errno));
    }
    return pid[0];
  }

  private static void detachProcess(CallInjector process) {
    process.requireCall(CLOSE_RANGE, 0, 0xffffffffL, 0);
    process.requireCall(SETSID);
    long ignoredSignals = ProcFiles.readSignalSet(process.tracee.hostTid, "SigIgn");
    for (int signal = 1; signal <= SIGRTMAX; signal++) {
      if ((ignoredSignals & Signals.getBit(signal)) != 0) {
        setSignalHandler(process, signal, SIG_DFL);
      }
    }
    // The kernel then reaps init, which inherits this and so reaps the nodes and all orphans.
    setSignalHandler(process, SIGCHLD, SIG_IGN);
  }

  private static void setSignalHandler(CallInjector process, int signal, int handler) {
    process.requireCall(RT_SIGACTION, signal, process.putLongs(handler, 0, 0, 0), 0, Long.BYTES);
  }

  private static void createNamespaces(CallInjector creator) throws IOException {
    creator.requireCall(UNSHARE, NAMESPACE_FLAGS);
    int hostPid = creator.tracee.hostTid;
    Files.writeString(ProcFiles.getPath(hostPid, "setgroups"), "deny");
    Files.writeString(ProcFiles.getPath(hostPid, "uid_map"), formatIdMap(GETEUID));
    Files.writeString(ProcFiles.getPath(hostPid, "gid_map"), formatIdMap(GETEGID));
  }

  private static String formatIdMap(Syscall idCall) {
    return GUEST_USER_ID + " " + Libc.callKernel(idCall, 0, 0, 0, 0) + " 1";
  }

  private void configureNamespaces() {
    init.requireCall(SETHOSTNAME, init.putString(HOST_NAME), HOST_NAME.length());
    // getifaddrs must list 127.0.0.1: SIOCSIFFLAGS with the name "lo" and IFF_UP.
    long socket = init.requireCall(SOCKET, 2 /* AF_INET */, 2 /* SOCK_DGRAM */, 0);
    init.requireCall(IOCTL, socket, 0x8914, init.putLongs('l' | 'o' << 8, 0, 1, 0, 0));
    init.requireCall(CLOSE_RANGE, 0, 0xffffffffL, 0);
    // Standard output must not be /dev/null, for which programs such as grep print nothing.
    init.requireCall(PIPE, init.putLongs(0));
    init.requireCall(DUP2, 1, 2);
    init.requireCall(CLOSE, 0);
    init.requireCall(OPEN, init.putString("/dev/null"), O_RDWR);
    init.requireCall(UMASK, 022);
    // The limit 1 also disables a core_pattern that names a program.
    setLimit(RLIMIT_CORE, 1);
    setLimit(RLIMIT_NOFILE, 4096);
    setLimit(RLIMIT_STACK, 8 << 20);
  }

  /** If the host's hard limit is lower, the host's limits remain. */
  private void setLimit(int resource, long value) {
    long current = init.putLongs(0, 0);
    init.requireCall(PRLIMIT64, 0, resource, 0, current);
    long hardLimit = resource == RLIMIT_STACK ? init.tracee.memory.readLong(current + 8) : value;
    init.attemptCall(PRLIMIT64, 0, resource, init.putLongs(value, hardLimit), 0);
  }

  private void installFilter() {

    init.requireCall(PRCTL, 38 /* PR_SET_NO_NEW_PRIVS */, 1, 0, 0, 0);
    byte[] filter = SeccompFilter.buildProgram();
    long program = init.putLongs(filter.length / 8, init.putBytes(filter));
    // SECCOMP_FILTER_FLAG_SPEC_ALLOW avoids the speculation mitigations that seccomp can enable.
    init.requireCall(SECCOMP, 1 /* SECCOMP_SET_MODE_FILTER */, 4, program);
  }

  /** Returns the path through which the host reaches the absolute {@code guestPath}. */
  public Path getHostPath(Path guestPath) {
    return ProcFiles.getPath(init.tracee.hostTid, "root" + guestPath);
  }

  /** Makes init execute {@code call}, and throws if that fails. */
  public long requireCall(Syscall call, long... arguments) {
    return init.requireCall(call, arguments);
  }

  /** Makes init execute {@code call}, and returns its result or the negated errno. */
  public long attemptCall(Syscall call, long... arguments) {
    return init.attemptCall(call, arguments);
  }

  public Memory getMemory() {
    return init.tracee.memory;
  }

  /** Returns a new process that is stopped before the first instruction of {@code command}. */
  public Tracee startProgram(List<String> command, Map<String, String> environment, Path directory)
      throws IOException {
    // A later overlay would not affect the paths that are relative to this directory.
    overlays.makeWritable(directory);
    CallInjector child = init.forkProcess();
    setSignalHandler(child, SIGCHLD, SIG_DFL);
    child.requireCall(SETSID);
    long result = child.attemptCall(CHDIR, child.putString(directory));
    String failure = "cannot change to the directory " + directory;
    if (result == 0) {
      result = executeProgram(child, command, environment);
      failure = "cannot execute " + command.get(0);
    }
    if (result != 0) {
      killChild(child);
      throw new IOException(failure + " in the sandbox: " + Libc.strerror((int) -result));
    }
    child.tracee.setSignalMask(0);
    child.tracee.loadRegisters();
    return child.tracee;
  }

  /** Uses up {@code count} process ids. Not every machine allows a write to ns_last_pid. */
  public void skipProcessIds(int count) {
    for (int index = 0; index < count; index++) {
      killChild(init.forkProcess());
    }
  }

  private static void killChild(CallInjector child) {
    Libc.callKernel(KILL, child.tracee.hostTid, SIGKILL, 0, 0);
    child.tracee.reapThread();
  }

  /** Searches PATH as execvp does. */
  private static long executeProgram(
      CallInjector child, List<String> command, Map<String, String> environment) {
    long arguments = child.putStrings(command);
    Map<String, String> sortedEnvironment = new TreeMap<>(environment);
    // LeakSanitizer traces its own process at exit, which a traced process cannot do.
    sortedEnvironment.merge(
        "LSAN_OPTIONS", "detect_leaks=0", (options, added) -> options + " " + added);
    long variables =
        child.putStrings(sortedEnvironment.entrySet().stream().map(Object::toString).toList());
    String program = command.get(0);
    if (program.contains("/")) {
      return child.attemptCall(EXECVE, child.putString(program), arguments, variables);
    }
    long error = -ENOENT;
    for (String directory : environment.getOrDefault("PATH", DEFAULT_SEARCH_PATH).split(":", -1)) {
      long path = child.putString(directory.isEmpty() ? program : directory + "/" + program);
      long result = child.attemptCall(EXECVE, path, arguments, variables);
      if (result == -EACCES) {
        error = result;
      } else if (result != -ENOENT && result != -ENOTDIR) {
        return result;
      }
    }
    return error;
  }
}
