package isofarm.target.sandbox;

import isofarm.target.Transport;
import java.util.ArrayList;
import java.util.List;

/** Channels that are served together, in the order in which they were opened. */
final class ChannelSet {
  private final SandboxClock clock;
  private final List<SandboxChannel> channels = new ArrayList<>();

  ChannelSet(SandboxClock clock) {
    this.clock = clock;
  }

  void addChannel(SandboxChannel channel) {
    channels.removeIf(each -> !each.isOpen());
    channels.add(channel);
  }

  boolean hasInput() {
    for (int index = 0; index < channels.size(); index++) {
      if (channels.get(index).isReadable()) {
        return true;
      }
    }
    return false;
  }

  /** See {@link Transport#serveChannels}. */
  void serveChannels(long timeoutNanos) throws InterruptedException {
    if (timeoutNanos > 0 && !hasInput()) {
      var unused = clock.runUntil(this::hasInput, timeoutNanos);
    }
    for (int index = 0; index < channels.size(); index++) {
      while (channels.get(index).isReadable()) {
        channels.get(index).runHandler();
      }
    }
  }

  void closeChannels() {
    channels.forEach(SandboxChannel::close);
    channels.clear();
  }
}
