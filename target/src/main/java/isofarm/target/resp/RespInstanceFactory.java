package isofarm.target.resp;

import isofarm.base.InconclusiveException;
import isofarm.config.TargetSpec;
import isofarm.target.Driver;
import isofarm.target.Instance;
import isofarm.target.InstanceFactory;
import isofarm.target.Launcher;
import isofarm.target.ReplyMask;
import isofarm.target.Server;
import isofarm.target.StartSeed;
import isofarm.target.host.NativeTransport;
import isofarm.target.jdbc.JdbcCommand;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts servers that speak the target protocol. */
public final class RespInstanceFactory implements InstanceFactory {
  private final TargetSpec spec;
  private final Launcher launcher;
  private final List<String> commandPrefix;

  /** The words of {@code commandPrefix} precede those of {@code target.command}. */
  public RespInstanceFactory(TargetSpec spec, Launcher launcher, List<String> commandPrefix) {
    this.commandPrefix = commandPrefix;
    this.spec = spec;
    this.launcher = launcher;
  }

  @Override
  public Instance startInstance() throws InterruptedException {
    return startInstance(new StartSeed(0));
  }

  @Override
  public Instance startInstance(StartSeed seed) throws InterruptedException {
    return launcher.startDeployment(
        spec.jdbc() == null
            ? Stream.concat(commandPrefix.stream(), spec.substituteSettings().stream()).toList()
            : JdbcCommand.buildCommand(spec),
        spec.jdbc() == null ? Map.of() : JdbcCommand.buildEnvironment(spec),
        seed,
        deployment ->
            Instance.connectInstance(
                deployment,
                (process, timeout) ->
                    connectDriver(
                        process.getAddress(),
                        process,
                        timeout,
                        spec.statementTimeout(),
                        spec.disabledFeatures())));
  }

  /** Connects to a server that the user started; with {@code resetsData}, removes its keys. */
  public static Instance attachInstance(
      InetSocketAddress address, Duration statementTimeout, boolean resetsData)
      throws InterruptedException {
    String name = address.getHostString() + ":" + address.getPort();
    try {
      Instance instance =
          new Instance(connectDriver(address, null, statementTimeout, statementTimeout, List.of()));
      if (!resetsData) {
        instance.forbidReset();
      } else if (!instance.resetData()) {
        instance.close();
        throw new InconclusiveException(
            "cannot reset the server at "
                + name
                + ": it lacks the reset feature or has an open transaction");
      }
      return instance;
    } catch (IOException e) {
      throw new InconclusiveException("cannot attach to " + name + ": " + e.getMessage(), e);
    }
  }

  private static Driver connectDriver(
      InetSocketAddress address,
      @Nullable Server process,
      Duration readinessTimeout,
      Duration statementTimeout,
      List<String> disabledFeatures)
      throws IOException, InterruptedException {
    RespClient client =
        new RespClient(
            process == null ? new NativeTransport() : process.openTransport(),
            address,
            ReplyMask.forProcess(process));
    try {
      ControlConnection control = new ControlConnection(client, process, statementTimeout);
      control.checkReadiness(readinessTimeout);
      return new RespDriver(
          client,
          control,
          control.readInfo().withoutFeatures(disabledFeatures),
          process,
          statementTimeout);
    } catch (IOException | InterruptedException | RuntimeException e) {
      client.close();
      throw e;
    }
  }
}
