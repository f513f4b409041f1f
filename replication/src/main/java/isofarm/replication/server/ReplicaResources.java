package isofarm.replication.server;

import isofarm.replication.ReplicaConfig;
import isofarm.replication.blob.BlobFiles;
import isofarm.replication.state.ReplicatedState;
import isofarm.replication.storage.DataDirectory;
import isofarm.replication.transport.PeerClient;

/** What all {@link Incarnation}s of a replica share. */
record ReplicaResources(
    ReplicaConfig config,
    DataDirectory directory,
    ReplicatedState state,
    BlobFiles blobFiles,
    PeerClient client) {}
