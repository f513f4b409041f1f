package isofarm.replication.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Plugs {@link RaftSender} and {@link GatedLogAppender} into Ratis, which loads it by name. */
public final class GatedRpcType implements RpcType {
  private static final String SENDER_KEY = "isofarm.sender";

  static Parameters createParameters(RaftSender sender) {
    Parameters parameters = new Parameters();
    parameters.put(SENDER_KEY, sender, RaftSender.class);
    return parameters;
  }

  @Override
  public String name() {
    return GatedRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new Factory(this, parameters.getNonNull(SENDER_KEY, RaftSender.class));
  }

  private record Factory(RpcType type, RaftSender sender) implements ServerFactory {
    @Override
    public RpcType getRpcType() {
      return type;
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
      return sender;
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
      return new GatedLogAppender(division, leader, follower, sender);
    }
  }
}
