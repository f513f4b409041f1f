package isofarm.api.status;

/** The addresses of one replica: {@code apiPort} for clients, {@code peerPort} for replicas. */
public record Member(String id, String host, int apiPort, int peerPort) {}
