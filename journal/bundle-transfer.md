# Spreading a bundle without the leader

## The problem

Only the leader served bundles, and it hashed the whole archive before the headers of each reply. With 40 workers and 1.25 GiB on one core, every
request timed out after 30 s and was repeated, so no worker got a byte in 150 s. Even without that, 400 copies of 2 GiB are 800 GiB through one network
card, and the next build cost as much again.

## What a chunk is

| option | why not, or why |
| --- | --- |
| One blob for each file | A database is often one binary or one jar. |
| One blob for each chunk | 16,000 blobs for a bundle, each with an fsync on a majority, and a new shape for retention and backups. |
| Replicas cut and recompress the decompressed tar | It keeps every hash, but each replica stores a bundle twice and compresses all of it before the first byte. Uploads stay whole. |
| **Content-defined zstd frames in one archive** | Chosen. The archive is still a `.tar.zst` and one blob, so storage, backups and unpacking are unchanged. |

The packer ends a frame by a gear hash, after 128 KiB of input on average. The index is derived, not stored: a replica cuts the archive at each frame's
magic number, or after 256 KiB. That needs no parser, a magic number inside a frame is only one more boundary, and an archive of formats 1 to 4
gets fixed chunks.

The same files now have another hash, and the hash is a build's identity. So if a recent bundle looks like a single frame, `submit` also computes the
earlier hash, and uses that bundle if the cluster has it.

## Who sends to whom

A chain or a tree needs no search for chunks, but a slow or dead worker holds back all below it, and somebody must repair the structure. The mesh has
no structure. Each worker has one request open at every replica and at six random peers, which it replaces every 4 s. It asks for the chunks that the fewest
of its peers have. Once all missing chunks are requested, a request that is a second old is repeated elsewhere. The replicas are always asked, so peers
can only add speed. They refuse requests beyond 16, and the leader beyond 4.

One replica, selected by the hash, keeps the list of peers in memory. Its loss costs one announcement.

## Authentication

Any certificate of the cluster's authority opens the Raft port, so workers cannot have one, and existing clusters have none to give. A worker therefore
generates a certificate and an access key at its first large download. It announces the certificate's hash and the key to a replica, which tells only
holders of the worker token. Sending the worker token itself to peers was rejected: a worker may run with the admin token.

## Measurements

All on four cores of a busy machine, with `benchmarks/farm/bundle_spread.py`; [farm.md](measurements/farm.md#bundles) has the main figures.

- The link alone needs 22.4 s for 128 MiB at 50 Mbit/s. One worker took 23.5 s. Repeated requests add up to 2% to the bytes.
- On links of 40 Gbit/s, one worker got 2 GiB in 11.9 s, and the build with 1% changed in 9.1 s with 3.8% of the bytes. Both include the replica's two
  passes over the archive.
- Independent frames cost space: PostgreSQL's programs grew from 20.0 to 22.3 MB. The earlier hash, as `submit` computes it, equalled the released packer's for
  three directories.
- 64 workers saturated the four cores, during a test run of the whole project. Replicas paused for seconds and lost their leader. Every worker still got
  the bundle, in 173 to 310 s, where the link needs 34 s. That says nothing about real machines. The polls and handshakes cost each worker time whatever its rate; that was
  not profiled. One run of a single worker beside 24 others on those cores took 45 s, and is not in the table.
- With 100 workers, a leader change ended `submit`: the retry timeout counts from the start of a call, and the upload had outlasted it. It now tries three times.
- `submit` ran without the optimizing compiler, so SHA-256 took about 8 s for each GiB. It now has that compiler; the gain was not measured by itself.

## What is left

The leader still sends the whole archive to its followers, also after a delta. That was 43 of the 48 s of a submission at 50 Mbit/s. A worker downloads one
bundle at a time, and after a restart it serves only the bundles that it downloads anew.
