"""RESP target: a strictly serializable store with a segmented log, checkpoints and one optional defect.

Usage: log_store.py PORT DATA_DIRECTORY [DEFECT]. Without DEFECT it is correct.
"""
import asyncio, os, pickle, struct, sys, zlib

DEFECTS = {
    'unsynced-first-commit': 'the first commit after a checkpoint does not call fsync',
    'unsynced-checkpoint': 'a checkpoint deletes the log segments without an fsync of its own file',
    'unsynced-directory': 'the creation of a log segment is not followed by an fsync of the directory',
    'unsynced-rename': 'a commit replaces the checkpoint without an fsync of the directory',
    'unvalidated-record': 'recovery validates neither the length nor the checksum of a record',
    'ignored-sync-error': 'a commit is acknowledged although its write or fsync failed',
}
SEGMENT_RECORD_COUNT = 8
HEADER = struct.Struct('<II')
OK = b'+OK\r\n'
port, data_directory = int(sys.argv[1]), sys.argv[2]
defect = sys.argv[3] if len(sys.argv) > 3 else None
assert defect is None or defect in DEFECTS, f'DEFECT must be one of {list(DEFECTS)}, not {defect}'


def encode_bulk(value):
    return b'$-1\r\n' if value is None else b'$%d\r\n%s\r\n' % (len(value), value)


def encode_array(values):
    return b'*%d\r\n' % len(values) + b''.join(map(encode_bulk, values))


def get_path(name):
    return os.path.join(data_directory, name)


def sync_directory():
    descriptor = os.open(data_directory, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def list_segments():
    return sorted(int(name[4:]) for name in os.listdir(data_directory) if name.startswith('log-'))


def encode_record(content):
    payload = pickle.dumps(content)
    return HEADER.pack(len(payload), zlib.crc32(payload)) + payload


def read_records(path):
    """Return the records before the first invalid one, and their total length in bytes."""
    with open(path, 'rb') as source:
        data = source.read()
    records, offset = [], 0
    while offset + HEADER.size <= len(data):
        length, checksum = HEADER.unpack_from(data, offset)
        payload = data[offset + HEADER.size:offset + HEADER.size + length]
        if defect != 'unvalidated-record' and (not length or len(payload) < length or zlib.crc32(payload) != checksum):
            break
        records.append(pickle.loads(payload))
        offset += HEADER.size + length
    return records, offset


class Store:
    def __init__(self):
        self.values, self.versions, self.commit_count = {}, {}, 0
        self.segment, self.record_count, self.descriptor, self.skips_next_sync = 0, 0, None, False
        self.activity_descriptor = os.open(get_path('activity'), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        if os.path.exists(get_path('checkpoint')):
            for self.segment, self.values in read_records(get_path('checkpoint'))[0]:
                pass
        for segment in [segment for segment in list_segments() if segment >= self.segment]:
            records, valid_length = read_records(get_path(f'log-{segment}'))
            for writes in records:
                self.values.update(writes)
            os.truncate(get_path(f'log-{segment}'), valid_length)
            self.segment = segment
        self.open_segment(self.segment)
        os.fsync(self.descriptor)
        sync_directory()

    def open_segment(self, segment):
        if self.descriptor is not None:
            os.close(self.descriptor)
        self.segment, self.record_count = segment, 0
        self.descriptor = os.open(get_path(f'log-{segment}'), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        if defect != 'unsynced-directory':
            sync_directory()

    def commit_writes(self, writes):
        if self.record_count == SEGMENT_RECORD_COUNT:
            self.open_segment(self.segment + 1)
        record = encode_record(writes)
        try:
            # No recovery reads this file, so no case needs the loss of its unsynced content.
            os.write(self.activity_descriptor, b'commit\n')
            if defect == 'unsynced-rename':
                self.replace_checkpoint(self.values | writes)
            else:
                self.append_record(record)
        except OSError:
            if defect != 'ignored-sync-error':
                os._exit(1)
        self.skips_next_sync = False
        if 'LOGS_ACKNOWLEDGEMENTS' in os.environ:
            os.write(self.activity_descriptor, b'acknowledgement\n')
        self.record_count += 1
        self.commit_count += 1
        self.values.update(writes)
        self.versions.update(dict.fromkeys(writes, self.commit_count))

    def append_record(self, record):
        if os.write(self.descriptor, record) != len(record):
            raise OSError('short write')
        if not self.skips_next_sync:
            os.fsync(self.descriptor)

    def replace_checkpoint(self, values):
        with open(get_path('checkpoint.tmp'), 'wb') as output:
            output.write(encode_record((self.segment, values)))
            output.flush()
            if defect != 'unsynced-checkpoint':
                os.fsync(output.fileno())
        os.rename(get_path('checkpoint.tmp'), get_path('checkpoint'))

    def write_checkpoint(self):
        self.open_segment(self.segment + 1)
        self.replace_checkpoint(self.values)
        sync_directory()
        for segment in list_segments():
            if segment < self.segment:
                os.unlink(get_path(f'log-{segment}'))
        self.skips_next_sync = defect == 'unsynced-first-commit'


class Session:
    def __init__(self):
        self.writes = self.read_versions = None

    def read_value(self, key):
        if key in self.writes:
            return self.writes[key]
        self.read_versions.setdefault(key, store.versions.get(key))
        return store.values.get(key)

    def execute_request(self, verb, arguments):
        if verb == b'PING': return b'+PONG\r\n'
        if verb == b'BUILD': return encode_bulk(f'log-store {defect}'.encode())
        if verb == b'FEATURES': return encode_array([b'append', b'maintain'])
        if verb == b'TASKS': return encode_array([b'checkpoint'])
        if verb == b'MAINTAIN': store.write_checkpoint(); return OK
        if verb == b'ROLLBACK': self.writes = None; return OK
        if verb == b'BEGIN' and self.writes is None and arguments == [b'serializable']:
            self.writes, self.read_versions = {}, {}
            return OK
        if self.writes is None or verb not in (b'GET', b'PUT', b'APPEND', b'COMMIT'):
            return b'-ERR invalid request\r\n'
        if any(store.versions.get(key) != version for key, version in self.read_versions.items()):
            self.writes = None
            return b'-ABORTED read conflict\r\n'
        if verb == b'GET': return encode_bulk(self.read_value(arguments[0]))
        if verb == b'PUT': self.writes[arguments[0]] = arguments[1]
        if verb == b'APPEND': self.writes[arguments[0]] = (self.read_value(arguments[0]) or b'') + arguments[1]
        if verb == b'COMMIT':
            if self.writes: store.commit_writes(self.writes)
            self.writes = None
        return OK


async def serve_connection(reader, writer):
    session = Session()
    try:
        while True:
            word_count = int((await reader.readuntil(b'\r\n'))[1:])
            words = [(await reader.readexactly(int((await reader.readuntil(b'\r\n'))[1:]) + 2))[:-2] for _ in range(word_count)]
            writer.write(session.execute_request(words[0].upper(), words[1:]))
    except (ConnectionError, EOFError):
        writer.close()
    except OSError:
        # After a failed creation of a segment, for example, the store has no valid descriptor.
        os._exit(1)


async def run_server():
    await (await asyncio.start_server(serve_connection, '127.0.0.1', port, backlog=1024)).serve_forever()

store = Store()
asyncio.run(run_server())
